# NEW-216: The trail lists a starting gateway's order too early if that gateway dies, and at an older gateway

**State:** open, not reached

**Found by:** review

**Showed:** The gateways restarted with their clocks an hour behind. One took a stop, and died before it had read its disk. The trail
lists that stop before the earlier order to run, for good. If the writer lives, a gateway of the previous release still lists it there
until it is upgraded, so the two trails differ in order. No entry is lost or doubled. Both break C6, and are left of [NEW-168](new-168.md).

**Cause:** A stop cannot wait for the disk, so its entry is stamped by the wall clock and sent to the other gateways. Only its writer
moves it, from a list in memory, with rows that the previous release skips.

**Fix:** None. For the first case, the entry would have to say that it is early, so that another gateway could move it. The second
would need the previous release changed, or the entry held back, which a crash would then lose.

**Test:** `tests/bugs/promises/repro/entry_of_a_gateway_that_dies_as_it_starts_is_listed_too_early.py` and
`tests/bugs/promises/repro/older_gateway_lists_a_moved_entry_at_its_first_place.py`, as expected failures. The second needs `OLD_TIDAL`.

**Cost:** None.
