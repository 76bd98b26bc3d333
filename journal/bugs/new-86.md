# NEW-86: A repeated restore exits with 0 for setpoints that its first run could not save

**State:** fixed

**Found by:** a tester of the operator's tools

**Showed:** With two of a unit's disks failing, a restore exited with 1, and its repeat with 0. A power cut
and one lost disk then undid the restored stop.

**Cause:** A restore skipped turbines whose status showed the wanted values. The status shows what was
decided, saved or not.

**Fix:** At those turbines it sets the power limit again, to the same value. A unit saves everything together,
so that answer proves the rest. `tidal law rollout` had the same flaw: [NEW-141](new-141.md).

**Test:** `Accounts.ABackupIsRestoredIntoAnEmptySite` demands that revision.

**Cost:** A restore makes a revision at every turbine, and fails for one whose unit cannot save.

**Attacked:** With real processes and two of three hosts' disks failing, a restore that put a lock back exited with 1 both times.
Once the disks worked it exited with 0, and the turbine was still switched off after a power cut and the loss of the third disk.
