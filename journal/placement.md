# Placement: an even start, then swaps

**The problem.** Two hosts lost together stop every unit that they share. Counting says that at 400 turbines on 40 hosts
some pair must share 2, or 3 with three zones. The planner should reach that for any size, with even load, and spread
each host's replicas over the ten phases. Every host plans for itself, so the result must not depend on the compiler.

Block designs reach the bound, but exist only for some sizes, so they were not tried. The planner first assigns replicas
in a way that is plainly legal and even, then lets units swap hosts while any pair is over the bound. A swap cannot
change a host's load.

Each cell gives the most units that any two hosts share, and then the most replicas that one host wakes in one phase,
from `tidal plan --turbines N --hosts H --zones Z --json`:

| Swaps | 400 on 40 | with 3 zones | 12 on 6 | 7 on 7 |
|---|---|---|---|---|
| none | 20, 3 | 31, 4 | 6, 1 | 2, 1 |
| between any two units | 2, 10 | 3, 8 | 3, 2 | 1, 1 |
| within a phase | 2, 3 | 3, 4 | 5, 1 | 2, 1 |
| **within a phase, then any** | **2, 3** | **3, 4** | **3, 2** | **1, 1** |

Free swaps undo the spread over phases that the first assignment gave for free. Swaps within a phase keep it, but a
small array has nobody to swap with. Doing one and then the other gets both. It is a local search and may stop above the
bound, so `tidal plan` prints what it reached.

**The price.** 718 of the 780 pairs of hosts now share a unit; as first assigned, 80 did. Nearly any double failure
stops one or two turbines, where before one in ten stopped up to twenty.

**Leaders** are chosen afterwards, by a matching that always exists (`src/core/schedule/leaders.cpp`). At 400 on 40
every host leads exactly one unit in each phase.

**Distant peers**, whose clocks a replica reads, are its neighbours on two random tours through all replicas, which
makes the graph connected by construction. From turbine 0, the furthest of 400 units is 4 links away, and of 4,000
units 5.

A replica's average masks one bad clock, so its four peers should be on four different hosts. The first repair made one
pass, keeping any swap that was no worse, and left 23 of 1,200 replicas short. Keeping only swaps that were better
left 4. We guessed that those needed more attempts, but 40 each in place of 12 left 4 again. Eight short passes leave
none: a swap can spoil a position in the tour that the pass has already left behind.

**Cost** of planning and verifying, on one core of a shared machine: 1 µs for one turbine, 49 µs for 4 on 6, 1.6 ms for
400 on 40, 11 ms for 4,000 on 400.

**The verifier's timing rules** at first asked every slot to hold the network delay and two clock bounds. That capped
the bound at under half a slot. On [a network](separate-machines.md) with a 1 ms round trip no clock could then be
synchronized, and 93% of 10 ms cycles were missed, though the hops fitted easily. Tasks wait for late input, so clock
error is now charged once, to the first takeover.
