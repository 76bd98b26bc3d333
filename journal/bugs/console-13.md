# CONSOLE-13: In the console, a lost replica hides that a turbine is stopped

**State:** fixed

**Found by:** an independent test of the console, in a browser.

**Showed:** A stopped turbine whose leader was killed shows only "2 of 3 replicas", as a generating one does. The state must still say that it is stopped (S4).

**Cause:** `stateApartFromLocks` in console/src/api/turbines.ts replaces any mild state with the number of replicas.

**Fix:** The label has both, as in "Switched off, 2 of 3 replicas", and a cell of the grid is marked "off".

**Test:** `console/test/texts.test.ts`.

**Cost:** none
