# DOCS-15: Both examples of a speed in the manual are refused

**State:** open, not reached

**Showed:** docs/command-line.md gives `1.4rad/s` and `13rpm`, and `tidal set` exits with 2 for each.

**Cause:** The most is 1.204 rad/s.

**Fix:** None yet.

**Test:** `tests/bugs/docs/repro/examples_of_a_speed_are_refused.py`, as an expected failure.

**Cost:** none
