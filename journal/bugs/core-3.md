# CORE-3, ORDERS-2: A running turbine is shown as locked and stopping

**State:** fixed

**Found by:** the audit.

**Showed:** After two starts from the same disks, the status showed a lock and a stop on a turbine
at 499 kW. The gateway did not restore the lock, as it believed that it was held.

**Cause:** A generation was only the cycle of its cold start, so it could repeat. The gateway
dropped its view only for a lower one.

**Fix:** Format 11 gives each generation a random id. What the deciding replicas report replaces any
version that none of them has reported for 40 cycles, which also covers format 10. The gateway then
forgets the stops that it knew, since their names can repeat. A replica that only has its disk no
longer overrides those that decide.

**Test:** `TheView.FollowsAGenerationThatBeganInTheSameCycleAsTheLast` and
`TakesNothingFromAJoinerWhoseDiskIsFromALaterCycle`.

**Cost:** Format 11.

**Attacked:** A joiner with a later generation that was lost, through an outage, and a new
generation with the very same version. The view followed the deciding replicas.
