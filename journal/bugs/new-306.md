# NEW-306: A lock that `tidal lock` repeated returns after its unlock, if the unit cold-starts before the first gateway is back

**State:** open, tried

**Found by:** a tester of a fix.

**Showed:** As in [NEW-282](new-282.md), with a power cut of the hosts while the first gateway was still cut off. When the cut healed, the turbine was locked and
stopped again. That breaks L2, on the safe side.

**Cause:** After a cold start, the entry of the first copy looks like that of a lock which old disks have lost.

**Fix:** NEW-282 mends it within one generation. Its first, wider rule lost a real lock ([NEW-303](new-303.md)), so it was narrowed. An id that both copies share
could tie their entries together; that was not built.

**Test:** `tests/bugs/promises/repro/repeated_lock_returns_if_a_cold_start_precedes_the_heal.py`, as an expected failure.

**Cost:** None.
