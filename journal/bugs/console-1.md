# CONSOLE-1: A grouped alarm calls running turbines stopped, and shelving it silences their new stops

**State:** open, not reached

**Found by:** an independent test of the console, in a browser.

**Showed:** After a power cut and a restart of all but a locked turbine, "11 turbines: safe stop (unproven)" stayed active while nine generated. Once it was shelved, a new stop of another cause at one of them arrived already shelved. By A1 and A3 a new stop raises an alarm of its own.

**Cause:** Not traced. A group keeps its members that have cleared, and a shelving covers a turbine's stops of any cause.

**Fix:** None yet. To try: narrow a group to the turbines at which it stands, and shelve only those.

**Test:** `console/test/open-bugs/shelved-group.ts`.

**Cost:** none
