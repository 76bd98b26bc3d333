# SIM-9: A leader that is cut from the gateways keeps the lead, so orders go unanswered and the farm stays under its export limit

**State:** open, not reached

**Showed:** One host is cut from the gateways and from one other host. At the turbine that it leads, 80 of 80 setpoints end
`unknown`. With a host cut from the gateways alone, the farm's mean in a storm is 11.5% under its export limit.

**Cause:** A leader stands down only for its turbine, or for lack of votes. Followers forward requests to it, but not allowances.

**Fix:** None yet.

**Test:** `tests/bugs/sim/repro/partly_cut_leader_blocks_every_acknowledgement.py`,
`tests/bugs/sim/repro/leader_cut_from_the_gateways_misses_the_export_limit.py`, as expected failures.

**Cost:** none
