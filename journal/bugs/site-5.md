# SITE-5: A setpoint is "saved" in a file that has been deleted

**State:** fixed

**Found by:** the audit.

**Showed:** A host's data folder was emptied while it ran. It went on acknowledging, so a stop was
on one disk only.

**Cause:** The store opened its file once, and writes to a deleted file succeed.

**Fix:** After each sync the store checks that its path still names that file. If not, the save
fails, and the next one makes the file anew.

**Test:** `DiskFile.CallsNothingSavedInAFileThatWasDeletedAndMakesANewOne`.

**Cost:** Two `stat` calls for each save, off the cycle's thread.

**Attacked:** An older copy was put in the place of a store. If its sequence numbers were higher, a
restart preferred it to the next save, which had been acknowledged. A save now reads the other slot
back, and fails if that would win: `DiskFile.CallsNothingSavedThatACopyPutInItsPlaceWouldOutrank`.
With the whole data folder removed, or a gateway's files, nothing was called saved, but the files
are made anew only by a restart.
