# DISKS-2: A stray unreadable file in a library's folder latches its turbines

**State:** fixed

**Found by:** an independent test of the fixes to stores and handover.

**Showed:** After an orderly restart, every turbine under the library latched `faulty_law`.

**Cause:** The fix of [DURABLE-2](durable-2.md) synced every file in the folder.

**Fix:** Only the manifest and its files are synced.

**Test:** `Installed.AStrayFileThatCannotBeOpenedFailsNoSync`.

**Cost:** none
