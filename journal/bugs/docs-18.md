# DOCS-18: The README's figures leave out a run of 400 turbines that broke P4

**State:** open, not reached

**Showed:** The README gives 2 cycles missed for 12,000 leaders killed, and names P4 as broken only at 800 turbines. In
docs/performance.md a later run of 400 missed 0.003 cycles for each kill, and broke P4 five times.

**Cause:** The README was not brought up to date with that run.

**Fix:** None yet.

**Test:** `tests/bugs/docs/repro/readme_leaves_out_a_worse_run.py`, as an expected failure.

**Cost:** none
