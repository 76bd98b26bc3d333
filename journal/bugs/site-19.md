# SITE-19: Records outgrow their cap after a second start

**State:** fixed

**Found by:** the audit.

**Showed:** A refused second `tidal host` left an empty record file. The running service then never
began another file, and dropped none.

**Cause:** The writer tried the same taken number for ever.

**Fix:** It takes the next free number, and drops the stray file in its turn.

**Test:** `RecordFiles.KeepToTheirCapAfterASecondWriterHasComeAndGone`.

**Cost:** none.

**Attacked:** 25 second starts, with the record files deleted halfway, left 96 kB under a cap of 0.1
MiB.
