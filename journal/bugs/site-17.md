# SITE-17, ORDERS-27: `tidal force-cold-start` exits with 0 though nothing started

**State:** fixed

**Showed:** The last replica died while the command tried, and it reported success.

**Cause:** It took a missing `hold` for a start.

**Fix:** It waits for a replica that is reintegrated and deciding.

**Test:** `ForcedColdStart` in `tests/cli/command_line_test.py`.

**Cost:** None.
