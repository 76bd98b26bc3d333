# STRESS-1: Below an MTU of 1500, one lossy network of two latches the farm

**State:** open, not reached

**Found by:** an independent test of lanes, networks and clock sources.

**Showed:** At an MTU of 1420, with stations, one network lost 20%. Within 25 s, 46 of 50 turbines latched, and both networks showed `up`. By N1 either may fail.

**Cause:** Envelopes fill 1472 bytes (src/core/link/packer.cpp), and are fragmented. Orphaned fragments fill the receiver's reassembly memory, which both networks share.

**Fix:** None yet. To try: pack to each path's MTU, and have the doctor check it.

**Test:** `tests/open_bugs/stress/lossy_network_stops_the_farm_at_a_small_mtu.py`.

**Cost:** none
