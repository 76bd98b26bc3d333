# NEW-22: A power cut soon after a machine's first start can take all that it has saved

**State:** fixed

**Found by:** the power-cut test.

**Showed:** On disks that keep only what was synced, a new site lost every acknowledged setpoint in its
first power cut, and started from revision 0. See [power cuts](../power-cuts.md).

**Cause:** A store synced its folder and that folder's parent, but not the name of the parent, which the
same start had made. A gateway synced no name outside its folder. A file system with one ordered
journal, such as ext4, hides this. No other has to.

**Fix:** A store before its first write, and a ledger when it is opened, sync every folder on their path
that they could have written to.

**Test:** `system.APowerCutLosesNothingThatWasAcknowledged`, in its first cut.

**Cost:** One more sync at a process's start for each such folder, off the cycle's thread.

**Attacked:** The test passed with two further seeds, 4107 and 4108.
