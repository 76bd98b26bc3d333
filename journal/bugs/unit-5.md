# UNIT-5: A leader that is cut from the gateways takes 50 orders a second, and the rest expire

**State:** open, not reached

**Found by:** an independent test of replicas and the turbine's log.

**Showed:** Forty clients set one turbine's limit, and 217 of 460 orders expired. With a follower cut instead, all 4,991 were saved. O12 promises about 1,000 changes a second.

**Cause:** Followers forward only their oldest request, and repeat it until the log shows it (src/core/unit/request_queue.cpp).

**Fix:** None yet. To try: forward up to `requests_per_cycle` in a wake, and others in the next.

**Test:** `tests/open_bugs/unit/orders_expire_while_the_leader_is_cut_from_the_gateways.py`.

**Cost:** none
