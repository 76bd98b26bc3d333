# STORED-5: After a total loss, a restore undoes an acknowledgement and a shelving that were saved since

**State:** fixed

**Found by:** an independent test of backups, upgrades and the gateways' stored data.

**Showed:** A standing `host_lost` was acknowledged and shelved. `restore --ledgers` ended it, and it was raised anew with neither. By G9 a restore undoes nothing that the gateways know.

**Cause:** The backup's clear sorts after the new raise, as in [STORED-4](stored-4.md). The shelving with the higher cycle wins, even one that has run out.

**Fix:** Each clear, acknowledgement and shelving names its raise by the stamp of its ledger entry, so no event of another history can touch it. See [the journal](../matching-by-identity.md). A first fix, by eras, mended only restores, and not a gateway that returned with its old disk.

**Test:** `AlarmsAfterATotalLoss.StayAsOperatorsLeftThemWhateverAnOldDiskBrings`, `AlarmTable.EndsNoAlarmByAClearFromBeforeTheCyclesBeganAgain` and `ARestoreOfAlarms.UndoesNoLaterAcknowledgementOrShelving`.

**Cost:** Gateways that are cut apart, and notice one fault more than 1.5 s apart, list it twice if it ends before they meet.
