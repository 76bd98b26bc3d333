# SITE-5: A setpoint is "saved" in a file that has been deleted

**State:** fixed

**Showed:** A host's data folder was emptied while it ran. It went on acknowledging, so a stop was
on one disk only.

**Cause:** The store opened its file once, and writes to a deleted file succeed.

**Fix:** After each sync the store checks that its path still names that file. If not, the save
fails, and the next one makes the file anew.

**Test:** `DiskFile.CallsNothingSavedInAFileThatWasDeletedAndMakesANewOne`.

**Cost:** Two `stat` calls for each save, off the cycle's thread.
