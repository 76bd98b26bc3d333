# SITE-9: `tidal retire --host` can never finish for some dead or unreachable hosts, or for a range

**State:** open, not reached

**Showed:** Every run exits with 1 for a dead host whose plan also moves a healthy replica, and for a host that runs but cannot be
reloaded. A second `retire --host 3-4` exits with 2, and the stage stays open.

**Cause:** Moves are asked for by the lowest index, and not the unhealthy replica first. A leader with the old plan never wants
the move. A range leaves out hosts that the open stage has retired.

**Fix:** None yet.

**Test:** `tests/bugs/site/repro/retire_dead_host_never_finishes.py`,
`tests/bugs/site/repro/retire_unreachable_host_never_finishes.py`, `tests/bugs/site/repro/retire_range_cannot_be_run_again.py`, as
expected failures.

**Cost:** none
