# DURABLE-2: A power cut after a saved rollout empties the library on every machine, and latches every turbine

**State:** open, not reached

**Found by:** an independent test of power cuts on ext4, failing disks and wrong clocks.

**Showed:** The power failed within 30 s of the copy. All five copies came back empty, and every turbine latched "faulty law, missing". By G10 and D3 a rollout that exits with 0 is saved.

**Cause:** Replicas sync the switch, but nothing syncs the files: src/law/library_keeper.cpp offers a law from the page cache. `law install` syncs no subfolder.

**Fix:** None yet. To try: sync a library's files and folders before offering it. An empty manifest is no law.

**Test:** `tests/open_bugs/stored/power_cut_after_a_rollout_loses_the_library.py`.

**Cost:** none
