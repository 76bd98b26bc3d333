# DURABLE-2: A power cut after a saved rollout empties the library on every machine, and latches every turbine

**State:** fixed

**Found by:** an independent test of power cuts on ext4, failing disks and wrong clocks.

**Showed:** The power failed within 30 s of the copy. All five copies came back empty, and every turbine latched "faulty law, missing". By G10 and D3 a rollout that exits with 0 is saved.

**Cause:** Replicas sync the switch, but nothing syncs the files: src/law/library_keeper.cpp offers a law from the page cache. `law install` syncs no subfolder.

**Fix:** A host syncs a library's files and folders before any replica may start it, and so before a switch can be decided. A gateway syncs a law when it first sees it, and `law install` syncs its subfolders. An empty manifest is no law.

**Test:** `tests/system/disks_test.py`. The first case, on ext4, no longer shows it.

**Cost:** A host that cannot sync a library does not run it.
