# LOGBOOK-3: Energy is counted twice if cycles go back and then leap ahead within a minute

**State:** fixed

**Found by:** an independent test of clients' records under faults.

**Showed:** The plant and the hosts came back on empty disks, so cycles began again and the meter read zero. A few seconds later they were restarted in order, and then one gateway was. The gateways kept their disks. Both then reported twice the energy, 2.52 kWh for 1.26, though the turbine had stood still, and it stayed so. That breaks E1. It showed in five runs of five. A run of random faults, with old disks in place of empty ones, tripled the energy of most of its 24 turbines. 3bddfc9d, which exchanges no running period, did not show it in one run.

**Cause:** `precedes` in src/gateway/energy/spans.cpp orders readings by their cycles if they are under a minute apart. So `split` finds that a span from before the cycles went back lies within the gap of the second restart, whose cycles now enclose it. It books that span again, with a metered gap that leads up to it. `lies_beside` guards only the gap in which the cycles went back, and `EnergyLog::fill_gaps` does not ask `may_precede_repeated_cycles`, which is the fix of [NEW-320](new-320.md).

**Fix:** If the cycles went back within a minute of a span, they alone no longer put it into a gap. The two must also overlap by the wall clocks, and the split must add no energy. Nor do they alone put it before a turbine's first reading, which the test showed to count time twice.

**Test:** `EnergyOnDisk.EnergyFromBeforeTheCyclesWentBackFillsNoLaterGapThatHasItsCycles`.

**Cost:** Around such a restart, a gap may stay unfilled if the gateways' clocks differ by more than its length, or the meter was reset in it.
