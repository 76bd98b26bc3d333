# CONSOLE-13: In the console, a lost replica hides that a turbine is stopped

**State:** open, not reached

**Found by:** an independent test of the console, in a browser.

**Showed:** A stopped turbine whose leader was killed shows only "2 of 3 replicas", as a generating one does. The state must still say that it is stopped (S4).

**Cause:** Not traced.

**Fix:** None yet. To try: show the state beside the redundancy.

**Test:** None yet. There has been no time to write one.

**Cost:** none
