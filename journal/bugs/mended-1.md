# MENDED-1: After a restore, a safe stop's alarm can never be acknowledged

**State:** fixed

**Found by:** an independent test of the fixes to the operator's tools.

**Showed:** The gateways lost their disks and learned of a stop again. After `restore --ledgers` it was listed twice under one id, and `tidal alarms ack` exited with 0 but left it unacknowledged (A3, T4).

**Cause:** The fix of [STORED-4](stored-4.md), which was never released without this one. Alarms of two eras could have one id, which then named the earlier.

**Fix:** An earlier era's alarm whose id a later one has gets a suffix such as `-era1`. And if the cycles have gone on, the two are one alarm: see [MENDED-2](mended-2.md).

**Test:** `AlarmTable.GivesAlarmsFromBothSidesOfATotalLossIdsOfTheirOwn` and `StoredAlarms.OfTwoErasKeepIdsOfTheirOwn`.

**Cost:** A gateway of the previous release knows no eras, and lists such a pair under one id. There the id names the present alarm, whose point sorts first.
