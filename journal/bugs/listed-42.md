# LISTED-42: Hosts that lose each other stop turbines that all still reach

**State:** open, not reached

**Found by:** a review of the project's own record ([evacuation](../evacuation.md)). It has been reproduced.

**Showed:** Both turbines of a small site latched. By the record, a replica without samples cannot vote or rejoin either, though it hears its peers. That falls short of P7 as it was first made.

**Cause:** A clock counts as synchronized only while it hears a peer (src/core/clock/array_clock.hpp, proof 2).

**Fix:** None yet. To try: relay through the turbine, or through a peer.

**Test:** `tests/open_bugs/cluster/hosts_that_lose_each_other_stop_a_turbine_that_all_reach.py`.

**Cost:** none
