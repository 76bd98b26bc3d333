# PANEL-6: After a power cut, neither the alarm nor the turbine's page mentions one

**State:** fixed

**Found by:** an independent test of the console, in a browser.

**Showed:** Both gave only the cause `unproven` or `watchdog`, and the advice to look at the recording.

**Cause:** All safe stops had one piece of advice.

**Fix:** The advice depends on the cause, names a power cut where that is likely, and says what to check. The turbine's page shows it below Restart.

**Test:** `console/test/truth.test.ts`.

**Cost:** none
