# SITE-17, ORDERS-27: `tidal force-cold-start` exits with 0 though nothing started

**State:** fixed

**Found by:** the audit.

**Showed:** The last replica died while the command tried, and it reported success.

**Cause:** It took a missing `hold` for a start.

**Fix:** It waits for a replica that is reintegrated and deciding.

**Test:** `ForcedColdStart` in `tests/cli/command_line_test.py`.

**Cost:** None.

**Attacked:** With real processes the command exited with 0 for a unit that started, and with 1 for wrong numbers, for unconfirmed
locks and, in its own script, for a replica that died. For what it overrides, see NEW-126.
