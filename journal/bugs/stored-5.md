# STORED-5: After a total loss, a restore undoes an acknowledgement and a shelving that were saved since

**State:** open, tried

**Found by:** an independent test of backups, upgrades and the gateways' stored data.

**Showed:** A standing `host_lost` was acknowledged and shelved. `restore --ledgers` ended it, and it was raised anew with neither. By G9 a restore undoes nothing that the gateways know.

**Cause:** The backup's clear sorts after the new raise, as in [STORED-4](stored-4.md). The shelving with the higher cycle wins, even one that has run out.

**Fix:** As [STORED-4](stored-4.md). The restore also leaves out the shelvings if the cycles have gone back, and ends any that has run out by the wall clock. That mends every restore.

What remains: a gateway that returns with its disk from before the total loss brings the same events, with no restore to mark them. To tell those apart, each event must name its history when it is written. Three names were weighed, and none was built:

- One that a gateway makes on an empty ledger. Two gateways that first start apart would make two histories of one, and nothing says which of two is the present one.
- The wall clock's distance from the cycles. That splits one history in two whenever a clock is wrong.
- A unit's generation and cycle. An event is of an earlier history if that cycle has yet to come, or lies in another generation now. That is left to try. The verdict must itself be an entry, since a later cold start hides the evidence, and events must then sort by history before cycle. A gateway of 3bddfc9d would sort them otherwise, and its events have no name.

No restore takes part, so G9 holds, and a fault that stands is raised again.

**Test:** `ARestoreOfAlarms.UndoesNoLaterAcknowledgementOrShelving`. `AlarmTable.DISABLED_EndsNoAlarmByAClearFromBeforeTheCyclesBeganAgain` shows what remains.

**Cost:** none
