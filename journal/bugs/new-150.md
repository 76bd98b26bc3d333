# NEW-150: The rollback of a spare's drain can end the same engineer's later drain of the host that got its replica back

**State:** open, not reached

**Found by:** a tester of a fix.

**Showed:** A spare was being drained through a gateway whose orders were lost. Within three seconds, through the other gateway, the
same owner handed the replica back and drained its host, with 200. The first drain was then refused, and that host was no longer drained.

**Cause:** A drain names a replica's index and its owner, and no host. So the rollback that [NEW-142](new-142.md) added takes the later
drain for its own. That fix is kept, since without it a drain that raced a move lands on the wrong host, which takes fewer steps.

**Fix:** None. The unit would have to keep the host with the drain, and a proposal has no room for it.

**Test:** `tests/bugs/promises/repro/refused_drain_of_a_spare_ends_its_hosts_drain.py`, as an expected failure.

**Cost:** None.
