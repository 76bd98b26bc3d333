# CONSOLE-9: On a phone's Turbine page, a failed stop shows nothing in view

**State:** open, not reached

**Found by:** an independent test of the console, in a browser.

**Showed:** With Stop in the middle of the screen, the outcome lay below its edge, and the turbine's name had scrolled away. A refused Run is hidden likewise. By T5 the console shows each change's outcome.

**Cause:** The page shows outcomes only under Events.

**Fix:** None yet. To try: show a warning in view, with the turbine's name.

**Test:** `console/test/open-bugs/failed-stop-on-a-phone.ts`.

**Cost:** none
