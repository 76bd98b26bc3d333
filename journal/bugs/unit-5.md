# UNIT-5: A leader that is cut from the gateways takes 50 orders a second, and the rest expire

**State:** fixed

**Found by:** an independent test of replicas and the turbine's log.

**Showed:** Forty clients set one turbine's limit, and 217 of 460 orders expired. With a follower cut instead, all 4,991 were saved. O12 promises about 1,000 changes a second.

**Cause:** Followers forward only their oldest request, and repeat it until the log shows it (src/core/unit/request_queue.cpp).

**Fix:** A follower forwards up to twelve requests in a wake, each once, and only one of the earlier ones again.

**Test:** `Setpoints.AreAllSavedAtABusyUnitWhoseLeaderIsCutFromTheGateways`.

**Cost:** A leader that is behind with its requests gets each twice more.
