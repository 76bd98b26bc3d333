# NEW-135: When the units come back with older disks, their lower export limit holds until the limit is set again

**State:** open, tried

**Found by:** the promise check.

**Showed:** 1 MW was ordered, and then 3 MW. After a power cut the units' disks went back to a copy from between the two.
Both gateways had both orders, but showed `unknown`, and the farm stayed at 1 MW. 2 runs of 2.

**Cause:** After a restart, the rule of [FARM-6](farm-6.md) takes any other order with a lower share for one that may be newer.

**Fix:** None. Each order was made to name those that it replaced, and the newest was written again. That raised the farm to a replaced
limit, also once it waited for every gateway ([NEW-149](new-149.md)). That is worse, so it was undone.

**Test:** `tests/bugs/promises/repro/newest_export_order_given_up_after_old_unit_disks.py`, as an expected failure.

**Cost:** None.
