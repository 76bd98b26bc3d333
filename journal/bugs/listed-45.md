# LISTED-45: A gateway's sync of 0.4 s expires orders

**State:** open, tried

**Found by:** a review of the project's own record ([flaky-tests](../flaky-tests.md), [witness](../witness.md)). It has been reproduced, as far as its test goes.

**Showed:** With syncs of 0.5 s at a site's only gateway, higher limits expire. Beside a second gateway with a sound disk they do not. A stall of all disks also fails tests by chance. The witness's sync had a 99th percentile of up to 7 s under load. That breaks P22 and G2.

**Cause:** An order waits for its entry in the trail, and its answer for src/gateway/locks/witness_file.cpp.

**Fix:** The wait for the trail does not use up a plain order's lifetime ([DEADLINE-6](deadline-6.md)). That rule cannot help an order with its own expiry, as the command line and the console send: under a later expiry its id could apply twice. To send it before the sync would allow a change with no entry. To try: a client that is told for certain that its order expired gives it again under a new id, with the same conditions.

**Test:** `tests/open_bugs/cluster/a_gateways_slow_disk_expires_orders.py`.

**Cost:** none
