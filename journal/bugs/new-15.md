# NEW-15: `if_revision` without a generation undoes a stop after every disk was emptied

**State:** open, tried

**Showed:** An operator saw revision 3. All three replicas and the plant lost their disks, and a stop
was saved as revision 1. An order to run with `if_revision` 3 undid it. With `if_generation` it is
refused. This is what is left of [KNOWN-2](known-2.md).

**Cause:** A unit whose disks are all empty takes itself for new, and a new unit trusts a bare number,
even one above its newest revision.

**Fix:** None. The unit cannot refuse a number that is too high, as it would take the same request once
its revisions had caught up. Nor can a gateway, since another may judge otherwise. Only demanding
`if_generation` of every client would end it.

**Test:** `tests/bugs/promises/repro/bare_revision_undoes_stop_after_empty_disks.py`, as an expected failure.

**Cost:** none
