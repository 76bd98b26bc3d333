# MOOR-3: A keyed order that began at a gateway which missed a cold start is taken nowhere

**State:** open, not reached

**Found by:** an independent test of the fix of [LISTED-8](listed-8.md), with a gateway that was cut off from the hosts.

**Showed:** While gateway 0 was cut off from the hosts, they all restarted with their disks. The plant ran on, so no cycle went back or leapt. A client sent gateway 0 a keyed stop with a lower limit, and repeated it 0.15 s later at gateway 1, which heard every unit. That repeat and all later ones were `unknown`, with the reason `forgotten`, and the turbines were still told to run. A keyed limit alone fares the same. A bare stop is taken, and so is the order under a new key. No answer is false, but by O9 a stop passes all conditions, and docs/api.md names this outcome only for cycles that have gone back. It showed in three runs of three, and in none of three without the restart.

**Cause:** The fix of LISTED-8 caused it: 55a7e42a saves the order, in three runs of three. `KeyTable::claim` in src/gateway/link/key_table.cpp names the last generation that its gateway has heard of, though it counts the expiry on to the present. `has_expiry_come_again` then sees another generation that began before the expiry, and cannot tell that it began before the claim too. A repeat that waits for the first attempt's 504 is `forgotten` in both builds.

**Fix:** None yet.

**Test:** `tests/open_bugs/record/a_keyed_stop_from_a_gateway_that_missed_a_cold_start_is_dropped.py`
