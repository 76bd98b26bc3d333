# LISTED-45: A gateway's sync of 0.4 s expires orders

**State:** open, tried

**Found by:** a review of the project's own record ([flaky-tests](../flaky-tests.md), [witness](../witness.md)). It has been reproduced, as far as its test goes.

**Showed:** With syncs of 0.5 s at a site's only gateway, higher limits expire. Beside a second gateway with a sound disk they do not. A stall of all disks also fails tests by chance. The witness's sync had a 99th percentile of up to 7 s under load. That breaks P22 and G2.

**Cause:** An order waits for its entry in the trail, and its answer for src/gateway/locks/witness_file.cpp.

**Fix:** In part. The wait for the trail does not use up a plain order's lifetime ([DEADLINE-6](deadline-6.md)). An order with its own expiry that has lost a third of its time there is answered with `slow_disk`. Where it has expired, the command line gives it again, twice at most, under a new id and with the same conditions and known stops. So does the console, but for a start or a restart.

That outlasts a stall. What remains is a disk whose every sync takes 0.4 s, at each gateway that runs. No gateway can save such an order there: to apply it after its expiry breaks O2 and O4, and to send it before its entry is on a disk breaks C5. A plain order would be taken, but if its close were lost, it could undo a later limit ([WITNESS-2](witness-2.md)). To try: let a client's last attempt have `if_revision` and no expiry. That could undo no later value, but it must go to one gateway only, since a second copy would be refused as a conflict with the first. It would not help an order that brings its own expiry, as in the case below.

**Test:** `tests/open_bugs/cluster/a_gateways_slow_disk_expires_orders.py` shows the remainder. The fixed part has `ACallsDeadline.ThatItsClientChoseIsNotPutOffButTheAnswerBlamesTheDisk`, `AnOrderToRun.ThatASlowDiskHasExpiredIsGivenAgainAndLiftsNoLaterStop`, and "gives a change again…" in console/test/gateways.test.ts.

**Cost:** While its sender waits, such an order may apply up to about three seconds after it was first given.
