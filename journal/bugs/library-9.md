# LIBRARY-9: Half of the promised heap is refused as a leak

**State:** fixed

**Found by:** an independent test of control laws and DISCON libraries.

**Showed:** Two tables of 4 MiB, or one of 8, are refused with "it filled its heap of 16 MiB". docs/discon.md promises 16 MiB.

**Cause:** src/law/host/runtime.cpp rounds each block, with its header, up to a power of two.

**Fix:** The heap has 33 MiB of addresses, so 16 MiB fit however they are rounded. To count the bytes would change every library's state, and two builds would disagree in an upgrade.

**Test:** `Library.HasAllOfItsHeapInTablesOfAnySize`.

**Cost:** A leak of large blocks is stopped twice as late.
