# WRACK-5: A library that leaks or is slow at many turbines costs the rest of their group cycles

**State:** open, tried

**Found by:** an independent test, in drills of one group of 50 on a busy machine.

**Showed:** The example library was changed to allocate 4 KiB in each call, and write one byte of it, at 20 turbines. The other 30 missed 451 and 483 cycles in two runs, and up to six in a row.
With a process for each turbine, at 6deda3e0, they missed 210. Calls of 300 µs at 20 turbines cost the others three cycles in a row, and the leak at one turbine cost each of the others one cycle.
No sound turbine's command changed. Twenty crashes or twenty hangs cost the others nothing.

**Cause:** All three controllers woke up to 40 ms late. A call that is slow but works is no fault, so its turbine goes on making it, and each call of a library that leaks has more pages to scan.

**Fix:** In part. Slow turbines now go last, and their own processes are waited for in turns. In [its author's drill](../one-host-for-a-group.md#slow-turbines) the leak then cost the others 61 cycles, and up to two in a row.
[The promises](../../docs/promises.md#what-a-group-shares) now admit that. Nobody else has tried the fix.

**Test:** None yet. It needs real processes on quiet cores, and a library that misbehaves only at some turbines. Ours did so while the power was near 100 kW, and a drill curtailed those turbines to 20%.

**Cost:** none
