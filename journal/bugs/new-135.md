# NEW-135: The newest export order is given up when the units come back with older disks

**State:** fixed

**Found by:** the promise check

**Showed:** 1 MW was ordered, and then 3 MW. After a power cut the units' disks went back to a copy from between the two.
Both gateways had both orders, but showed `unknown`, and the farm stayed at 1 MW. 2 runs of 2.

**Cause:** After a restart, the rule of [FARM-6](farm-6.md) took any other order with a lower share for one that might be newer.

**Fix:** An order names those that it replaces: the one that its gateway followed, and those that the units showed.
The rule is lifted while most units are heard, and those names lead from the newest order to that of every unit.

**Test:** `ExportLimitAfterOlderDisks.IsStillTheNewestOrder`, `IsUnknownIfOneUnitHasAnOrderThatTheNewestDidNotReplace`, and
`tests/bugs/promises/repro/newest_export_order_given_up_after_old_unit_disks.py`.

**Cost:** One more field in an order's ledger entry, which an older build ignores. Where the chain of names is broken, as by an order that
an older build took or a restore left out, the lower limit still holds and the status is `unknown`.

**Attacked:** The units came back with older disks while the only gateway that was up had missed the newest order. It raised the
farm to the replaced 3 MW and showed that as in force, though 0.5 MW was the newest (NEW-149, 2 runs of 2).
