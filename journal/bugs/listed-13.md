# LISTED-13: Cycle numbers repeat if the plant loses its disk and the replicas' are empty or old

**State:** open, tried

**Found by:** a review of the project's own record ([CYCLE-1](cycle-1.md), [resumption](../resumption.md)). It has been reproduced, as far as its test goes.

**Showed:** A turbine accepts a second command under a cycle's number, and the checker cannot judge the run. That breaks P1.

**Cause:** No disk that is left has the reserved cycles (src/core/clock/reserved_cycles.hpp).

**Fix:** Each gateway keeps a cycle that the unit has not reached, and a cold start on empty or old disks leaps past it. That mends the first case. [The design](../one-survivor.md#empty-disks).

What remains: cycles repeat if the gateways' disks are lost too, or if the only gateway that has one stays away while another answers or the unit starts from old disks. No fix is possible for the first, since no bit is left that differs from a new site's. For the second, the unit could only wait for every gateway. But an engineer leaves a dead one out by a confirmation, which takes a running unit, so the turbine could then never start. P1 has always had the condition that the turbine or its replicas keep their disks.

**Second reading:** The argument holds. The disabled test empties every disk, and a site that is new must start somewhere. A random first cycle would only make a repeat unlikely, and would put the units' cycles apart. For the second case, `Recollections::wait` gives a silent gateway one second. To wait longer would block for good, as a confirmation needs a running unit. Meanwhile the turbine is held, since that gateway has not vouched, so a repeated number drives nothing unasked. It is [an assumption](../../docs/promises.md#p1-one-command-a-cycle) of P1.

**Test:** `AUnit.DISABLED_CommandsNoCycleAgainThoughEveryDiskIsLost`. `AUnit.CommandsNoCycleAgainIfOnlyAGatewayKeepsItsDisk` guards the rest.

**Cost:** A gateway saves its witness's notes every half hour.
