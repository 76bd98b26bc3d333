# DOCS-12: Output that was never written exits with 0

**State:** fixed

**Found by:** the audit.

**Showed:** On a full disk, `tidal token add ... > token` wrote nothing, and succeeded.

**Cause:** Standard output was never flushed or checked.

**Fix:** It is, before the program exits with 0. `tidal up` and `tidal host` still ignore a log that
cannot be written.

**Test:** `cli.Files`, `test_output_that_cannot_be_written_is_a_failure`.

**Cost:** None.

**Attacked:** `token add`, `status`, `hosts`, `audit`, `backup` and `--help` all exited with 1, on a
full disk and with the output closed. `status --watch` runs on.
