# NEW-12: An abandoned `confirm-locks` starts turbines when its gateway wakes

**State:** fixed

**Found by:** a developer who fixed or attacked another bug.

**Showed:** The only gateway hung for eight seconds with the order unread, and its sender gave up.
The gateway then woke, confirmed, and the turbine started.

**Cause:** The order's two seconds were counted from when it was read.

**Fix:** It follows the rule of [KNOWN-4](known-4.md), and is refused with a 409.

**Test:** `MaintenanceLocks.AreNotConfirmedByAnOrderThatWaitedInAGatewayThatHung`.

**Cost:** none

**Attacked:** The gateway hung just after it had read the order. That was refused too.
