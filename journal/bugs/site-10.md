# SITE-10: Growing after an upgrade ends the chance to roll back, though nobody raised the format

**State:** open, not reached

**Showed:** After an upgrade, `tidal grow` makes the new unit in the new format. The rollback is then refused.

**Cause:** A new unit takes the newest format that its three replicas speak.

**Fix:** None yet.

**Test:** `tests/bugs/site/repro/grow_ends_rollback.py`, as an expected failure.

**Cost:** none
