# DISKS-9: A failed energy log is reported nowhere

**State:** fixed

**Found by:** an independent test of the fixes to stores and handover.

**Showed:** Both gateways stayed `catching_up`, with `"disk": "ok"` and no alarm.

**Cause:** `disk` left out the energy log, on which `current` depends since the fix of [STORED-1](stored-1.md).

**Fix:** It counts for `disk`, and for the alarm.

**Test:** `EnergyReport.AFileThatCannotBeOpenedIsAFailingDisk`.

**Cost:** none
