# NEW-19: `if_revision` without a generation overwrites a limit after every disk was emptied

**State:** open, tried

**Showed:** The steps of [NEW-15](new-15.md), with a power limit in place of the stop. A change with
`if_revision` 3 overwrote the limit that had since been saved as revision 1.

**Cause:** A unit whose disks are all empty takes itself for new, and a new unit trusts a bare number.

**Fix:** None. The rule that mends NEW-15 would here refuse every bare `if_revision` for a value that
has ever been set, which ends that form for all clients. Only `if_generation` tells the two apart.

**Test:** `tests/bugs/promises/repro/bare_revision_overwrites_limit_after_empty_disks.py`, as an expected failure.

**Cost:** none
