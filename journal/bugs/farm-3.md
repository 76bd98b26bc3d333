# FARM-3: A replaced export order overwrites the shares of a newer one

**State:** fixed

**Found by:** the audit.

**Showed:** A gateway was paused with 1.8 MW, and 0.4 MW was saved through the other. The first woke and wrote
its shares.

**Cause:** For its first seconds a gateway wrote on whatever revision a unit had.

**Fix:** The ordinals of [FARM-2](farm-2.md). The unit refuses the older share.

**Test:** `ExportLimit.IsNotOverwrittenByAReplacedOrder`.

**Cost:** None.

**Attacked:** 80 drawn runs in the simulator gave three to six orders at three gateways, from 20 ms apart,
with slow and fast ramps. Gateways were cut apart or from a unit, paused, and restarted with empty disks. The
last order held within both bounds in all. Growth under a limit found [NEW-30](new-24.md).
