# CONSOLE-2: The console's Restart hides an earlier cause, and releases that stop

**State:** open, not reached

**Found by:** an independent test of the console, in a browser.

**Showed:** A turbine had a latched stop when the power failed and the plant's store was lost. The dialog for the twelve `unproven` stops gave only "no proof that it had no stop", and that turbine generated. `tidal restart --unproven` is documented to skip it (P6).

**Cause:** `confirmRestart` in console/src/orders/Operate.tsx lists only present causes, and names each stop that it releases.

**Fix:** None yet. To try: skip such a turbine, or name its earlier cause in the dialog.

**Test:** `console/test/open-bugs/restart-hides-a-cause.ts`.

**Cost:** none
