# STORED-5: After a total loss, a restore undoes an acknowledgement and a shelving that were saved since

**State:** open, tried

**Found by:** an independent test of backups, upgrades and the gateways' stored data.

**Showed:** A standing `host_lost` was acknowledged and shelved. `restore --ledgers` ended it, and it was raised anew with neither. By G9 a restore undoes nothing that the gateways know.

**Cause:** The backup's clear sorts after the new raise, as in [STORED-4](stored-4.md). The shelving with the higher cycle wins, even one that has run out.

**Fix:** As [STORED-4](stored-4.md). The restore also leaves out the shelvings if the cycles have gone back, and ends any that has run out by the wall clock. That mends every restore.

What remains: a gateway that returns with its disk from before the total loss brings the same events, with no restore to mark them. To tell those apart, each event must name its history when it is written. To try: add a field for that. Nothing names a history yet: a unit's generation changes at every cold start, and the events of 3bddfc9d have no name at all. Wall clocks would split one history in two whenever a clock is wrong. No restore takes part, so G9 holds, and a fault that stands is raised again.

**Test:** `ARestoreOfAlarms.UndoesNoLaterAcknowledgementOrShelving`. `AlarmTable.DISABLED_EndsNoAlarmByAClearFromBeforeTheCyclesBeganAgain` shows what remains.

**Cost:** none
