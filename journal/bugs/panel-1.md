# PANEL-1: A shelved safe stop silences later ones

**State:** fixed

**Found by:** an independent test of the console, in a browser.

**Showed:** A turbine's safe stop was shelved, and the turbine restarted and stopped again. No alarm, sound or webhook followed, even for the whole farm. That breaks A1.

**Cause:** A shelving covered every stop of its turbine that had the same cause.

**Fix:** A shelving names one occurrence. For a safe stop it covers that alone, and ends at the restart.

**Test:** `AlarmTable.AShelvedStopCoversNoLaterStopWhateverItsCause` and `console/test/truth.test.ts`.

**Cost:** A turbine that keeps stopping sounds each time.
