# FRAMES-4: Late reports make a timed order start early at one turbine

**State:** fixed

**Found by:** an independent test of late frames and failing disks, on real processes.

**Showed:** One unit's reports took 250 ms to a gateway. An order for all got 200, and that turbine started 24 to 28 cycles before the named cycle. By O4 it is never early.

**Cause:** src/gateway/link/array_view.cpp dates a unit's cycle by the report's arrival. The unit so seemed far behind, and `start_at` dropped the start.

**Fix:** The view says how far its cycle may be too low, and `start_at` goes by the highest that it may be.

**Test:** `ALaggingGateway.KeepsTheStartOfAnOrderForAUnitWhoseReportsAreLate`.

**Cost:** The expiry still goes by the lowest, so at such a unit an order with a late start is refused as expired.
