# SITE-16: A host whose log is a closed pipe dies with all its controllers

**State:** open, not reached

**Showed:** Once the log's reader has gone, one controller's crash kills the supervisor by SIGPIPE. systemd's units are safe.

**Cause:** The supervisor does not ignore SIGPIPE.

**Fix:** None yet.

**Test:** `tests/bugs/site/repro/closed_log_kills_host.py`, as an expected failure.

**Cost:** none
