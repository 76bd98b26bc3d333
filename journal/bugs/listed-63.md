# LISTED-63: `tidal check` has blind spots

**State:** open, tried

**Found by:** a review of the project's own record ([known-faults](../known-faults.md)). It has been reproduced, as far as its test goes.

**Showed:** It missed unordered moves or switches, a wrongly blamed law, stalls that Tidal caused, and a unit that is dead after any two lost disks. A run that was only partly judged exited with 0. That breaks T1.

**Cause:** The exit status said only whether a promise had broken. Lost disks were counted over the whole run. The records hold no orders for moves, and src/lab/check takes a blame or a stall on trust.

**Fix:** In part. `tidal check`, `tidal sim` and `tidal drill` exit with 0 only if every promise held, and with 3 if none broke but one was not judged in full. A unit may stay dead only if two disks are lost together, and a disk is whole again once its replica is reintegrated on it.

What remains needs records that do not exist: of engineers' orders, of why a built-in law was given up on a real machine, and of who took a core.

**Test:** `TheChecker.DISABLED_DoesNotHoldARunInFullWithADrainThatNobodyOrdered` shows the first. The fixed part has `TheChecker.HoldsARunInFullOnlyIfEveryPromiseWasJudged`, `AUnitThatNeverDecidesAgain.*`, and the audits, which demand the status 3.

**Cost:** A script that checks a site's records, or those of `tidal up`, must take 3 for success.
