# SITE-19: Records outgrow their cap after a second `tidal host` was refused

**State:** open, not reached

**Showed:** The refused service leaves an empty record file. The real one can never begin its next file: 0.6 MiB and growing,
under a cap of 0.2.

**Cause:** The recorder starts before the monitor binds its port, and the writer tries the same file number for ever.

**Fix:** None yet.

**Test:** `tests/bugs/site/repro/records_outgrow_cap_after_second_start.py`, as an expected failure.

**Cost:** none
