# STRESS-4: Every step of a plant's wall clock costs all its turbines a cycle

**State:** open, not reached

**Found by:** an independent test of lanes, networks and clock sources.

**Showed:** Each step of 50 µs cost each of 24 turbines a command, though all votes were on time. docs/timing.md allows any time daemon.

**Cause:** After a step over 2 µs, src/os/sockets.cpp dates waiting datagrams "now". A station reads its votes once the next cycle has begun, so it refuses them all.

**Fix:** None yet. To try: convert each stamp by the old lead and the new, and take the later result that is not in the future.

**Test:** `tests/open_bugs/stress/wall_clock_step_costs_every_turbine_a_cycle.py`.

**Cost:** none
