# NEW-259: The trail lists an order too early if its gateway's clock is behind, and that gateway dies before it can read its disk

**State:** open, tried

**Found by:** review

**Showed:** Both gateways died, and their clocks went back an hour. One started alone, could not read its trail, and took a stop. It
passed the entry to the other, and died. The trail lists that stop before the earlier order to run. If the writer lives, a gateway of
the previous release still lists it there. No entry is lost or doubled. This breaks C6, and is left of [NEW-216](new-216.md).

**Cause:** With no disk to read and no other gateway yet heard, only the wall clock can stamp the entry, and a stop cannot wait.

**Fix:** Two were built. The writer moves the entry once it has read its disk ([NEW-168](new-168.md)), which fails if it dies first. It
reads the last tick before it starts (NEW-216), which fails if that takes over 0.2 s. Neither of these was built: moving the entry when
the first other gateway answers, which the previous release would not follow, and holding it back, which would let the crash lose it.

**Test:** `tests/bugs/promises/repro/entry_made_on_an_unreadable_disk_is_listed_too_early.py`, as an expected failure.

**Cost:** None.
