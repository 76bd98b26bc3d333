# STRESS-1: Below an MTU of 1500, one lossy network of two latches the farm

**State:** fixed

**Found by:** an independent test of lanes, networks and clock sources.

**Showed:** At an MTU of 1420, with stations, one network lost 20%. Within 25 s, 46 of 50 turbines latched, and both networks showed `up`. By N1 either may fail. After the first half of the fix, the same loss at an MTU of 576 still left both gateways without reports within 8 s.

**Cause:** Envelopes fill 1472 bytes (src/core/link/packer.cpp), and are fragmented. Orphaned fragments fill the receiver's reassembly memory, which both networks share.

**Fix:** A port learns the smallest MTU that the kernel knows for its paths, and packs to that. A single frame that is longer, such as a report, is still fragmented. So the package also has the kernel keep orphans for 1 s and not 30, in up to 64 MB, and `tidal doctor` checks that. At 576 the case then missed no cycle and no report.

**Test:** `test_fragments_that_one_loses_do_not_keep_out_those_of_the_other` in tests/system/networks_test.py.

**Cost:** One narrow path shortens all of a port's envelopes, until its process restarts. The two settings apply to the whole machine.
