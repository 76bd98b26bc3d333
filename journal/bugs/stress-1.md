# STRESS-1: Below an MTU of 1500, one lossy network of two latches the farm

**State:** open, tried

**Found by:** an independent test of lanes, networks and clock sources.

**Showed:** At an MTU of 1420, with stations, one network lost 20%. Within 25 s, 46 of 50 turbines latched, and both networks showed `up`. By N1 either may fail.

**Cause:** Envelopes fill 1472 bytes (src/core/link/packer.cpp), and are fragmented. Orphaned fragments fill the receiver's reassembly memory, which both networks share.

**Fix:** A port learns the smallest MTU that the kernel knows for its paths, and packs to that. In one rerun none of the 50 latched. But a single frame that is longer, such as a part of a checkpoint, is still fragmented, and the doctor checks nothing.

**Test:** None yet. No case makes enough long frames. `ALinkLayer.PacksNoMoreThanANarrowPathCarriesButStillSendsALongerFrame` guards the rest.

**Cost:** One narrow path shortens all of a port's envelopes, until its process restarts.
