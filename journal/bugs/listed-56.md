# LISTED-56: A drill's slow signals shorten its pause

**State:** fixed

**Found by:** a review of `Faults.EveryTurbineRidesThroughAPauseOfAllHosts/real`, which failed now and then.

**Showed:** With the 13th of 24 signals held up for 120 ms, only 4 of 8 turbines stopped and rode through, and P6 found 36 breaches.

**Cause:** The drill was wrong, and the system right. It counted the 100 ms from before its first signal, so the last replicas were hardly paused at all. The breaches are [LISTED-55](listed-55.md).

**Fix:** The length counts from the last signal. All 8 then rode through. The test is unchanged, and still exempts a turbine whose records show that it slept through the pause itself.

**Test:** `ScenarioRunner.SlowSignalsShortenNoPauseAndGoOnRecord`.

**Cost:** A drill's fault is longer by the time that its signals take.
