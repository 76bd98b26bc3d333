# LISTED-42: Hosts that lose each other stop turbines that all still reach

**State:** open, not reached

**Found by:** a review of the project's own record ([evacuation](../evacuation.md)). It has been reproduced.

**Showed:** Both turbines of a small site latched. By the record, a replica without samples cannot vote or rejoin either, though it hears its peers. That falls short of P7 as it was first made.

**Cause:** A clock counts as synchronized only while it hears a peer (src/core/clock/array_clock.hpp, proof 2).

**Fix:** None. We hold that it breaks no promise. A replica that is cut off from anyone counts as failed, so here all three have, and P6 demands the stop. P5 forbids a vote on the turbine's clock alone, since a replica could not then tell its own fault from the turbine's. To go on would take a new capability: clock readings, heartbeats and checkpoints that are relayed through the turbine.

**Test:** `tests/open_bugs/cluster/hosts_that_lose_each_other_stop_a_turbine_that_all_reach.py`.

**Cost:** none
