# LISTED-19: If the turbine's, the unit's and all gateways' disks go back together, locks and stops vanish unnoticed

**State:** open, tried

**Found by:** a review of the project's own record ([docs/promises.md](../../docs/promises.md)). It has been reproduced, as far as its test goes.

**Showed:** The turbine runs without a lock that was saved after the copies were made. That breaks P3, P8 and X9.

**Cause:** To those machines it equals an earlier power cut.

**Fix:** None is possible. We considered letting other units' disks expose the gateways' rollback. They can show that the gateways went back, but not that this unit did.

Take a second site, where that unit and its plant were switched off when the copies were made, no lock was ever given, and the gateways later got their old disks back. Every disk there equals its twin here, bit for bit. P16 demands that the second site's turbine is released, since no disk of its unit went back. So any rule releases both or neither.

Only a copy of each lock outside these machines would tell them apart, which is a new capability. P3 and P8 assume that one copy survives, so no promise is broken.

**Second reading:** If every disk of the site goes back, the argument holds. In the case, though, another unit keeps a later order, and there it proves less than it says. It shows that no rule can hold *only* the unit that went back. A rule could hold every unit that cold-starts once the gateways are all seen to have gone back, and an engineer would then check the permits. That gives up P16 after a restore of the gateways, and needs each unit to store how far the gateways had come. It is no simple fix, so this stays [an assumption](../../docs/promises.md#disks-that-all-go-back).

**Test:** `tests/open_bugs/cluster/old_disks_at_a_unit_and_all_gateways_lose_a_lock.py`.

**Cost:** none
