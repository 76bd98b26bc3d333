# LIBRARY-9: Half of the promised heap is refused as a leak

**State:** open, not reached

**Found by:** an independent test of control laws and DISCON libraries.

**Showed:** Two tables of 4 MiB, or one of 8, are refused with "it filled its heap of 16 MiB". docs/discon.md promises 16 MiB.

**Cause:** src/law/host/runtime.cpp rounds each block, with its header, up to a power of two.

**Fix:** None yet. To try: count the bytes that were asked for, in a larger arena.

**Test:** `tests/open_bugs/library/half_the_promised_heap_is_refused.py`.

**Cost:** none
