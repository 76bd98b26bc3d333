# LISTED-45: A gateway's sync of 0.4 s expires orders

**State:** open, not reached

**Found by:** a review of the project's own record ([flaky-tests](../flaky-tests.md), [witness](../witness.md)). It has been reproduced, as far as its test goes.

**Showed:** With syncs of 0.5 s at a site's only gateway, higher limits expire. Beside a second gateway with a sound disk they do not. A stall of all disks also fails tests by chance. The witness's sync had a 99th percentile of up to 7 s under load. That breaks P22 and G2.

**Cause:** An order waits for its entry in the trail, and its answer for src/gateway/locks/witness_file.cpp.

**Fix:** None yet. To try: keep the wait for the trail from using up an order's lifetime, without letting an abandoned order apply late.

**Test:** `tests/open_bugs/cluster/a_gateways_slow_disk_expires_orders.py`.

**Cost:** none
