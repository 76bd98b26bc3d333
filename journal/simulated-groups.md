# Groups in the simulator

**Problem.** The simulator ran a process for each replica, over links that could not fill. So it could show nothing of what a group
shares, and it had missed [PRESS-1](bugs/press-1.md) and [PRESS-2](bugs/press-2.md), which latch a whole station.

## Decisions

**Selectors name parts, and faults hit nodes.** A selector still resolves to replicas and turbines. The runner maps those to nodes for
the executor, and back to units for the records. So the checker judges each unit as before, and knows nothing of groups. At groups of one the
runner makes the same random draws as before.

**A bit of what a group shares is recorded when it is found.** `corrupt_state` with `anywhere` may restart the whole controller. To record every such flip against
all the group's replicas would excuse the other units for flips that never touched them. The simulator adds their faults only when the node's checksum fails.

**One unit can lose its rows.** Faults of whole nodes keep a group's units in step, with the same leaders, members and moves. `lose_rows` drops one unit's rows
after they are decoded. To cut them out of frames on the wire would have needed a second implementation of the differences. The price is one mask in `Controller` and one in `Station`.

**A link is a token bucket,** with the burst of 4,000 bytes and the queue of 20 ms under which the two bugs were found with `tc tbf`.

**The busiest 100 ms** come from totals that nodes record every 50 ms in an experiment. An even burst of 100 ms that lies across three such steps is understated, by a quarter at most.

**A tenth of the campaign's seeds play one more run in groups.** Its draws have a stream of their own, so the other runs keep their scenarios. With a fifth, 50 seeds took 23% more CPU
than before groups. About five of those points are the replicas' checksums, which the simulator used to compute only after a flip.

## What it found

| Finding | How it showed | Outcome |
|---|---|---|
| A replica that had missed a leap, or had been built anew, called itself synchronized an hour behind its unit. | P5, in 17 of about 1,080 runs in groups, and in seed 12247 at groups of one | A replica now needs fresh rows that confirm its lead: `core/group/lead_proof.hpp`. |
| On a link of 1.7 times the calm traffic, a cold start never ended, and 30 ms of loss could latch all 50 turbines. | `AStationsLink.*` | Links back off when they queue. |
| Three replicas each voted for a base of their own, for ever, and no offer was sent. | 3 of about 500 runs in groups | A search now gets as many frames as its first unit needs. |
| While a group's units were on two hosts for one seat, a node read the clock of the one with a slow link, and fell silent. | 1 of 3,000 runs in groups | A node changes to the host whose round trips can prove the bound. |
| Under 2,500 orders a second, answers kept a group's reports from its gateways for seconds. | 1 of those 3,000 | Reports get a frame in every few cycles. The orders still queue, which is open. |
| Two replicas that were built anew together confirmed each other's lack of a lead. | 1 of those 3,000 | Replicas have since come to save their lead. A test of this passed without any further change, so none was made. |
| The simulated lanes of a core did not keep one order or rest together, as real ones do. | [SEED-6](bugs/seed-6.md), [SEED-8](bugs/seed-8.md) | They take the real lane's steps. SEED-6 showed just before that change, and not after it. |
| The array's skew after a cold start had a long tail. | `Skew.AColdStartDoesNotLoseATripAtEachLink`, at 282 µs against its 270 | See below. |

[SEED-1](bugs/seed-1.md) and [SEED-2](bugs/seed-2.md) still showed, since groups left the rule of a forced start as it was. They were [fixed later](overridden-disks.md).

**The skew.** We first took it for an effect of the lift. But the code from before groups gave up to 304 µs with other seeds. A cold clock ignored a neighbour that was ahead by less
than the reading's error, and jumped to one that was just beyond it. These are 100 turbines on a network of 60 to 150 µs:

| A cold clock averages the readings that are within | Seeds | Mean skew | Worst |
|---|---|---|---|
| nothing, unless they are wide (before groups) | 32 | 204 µs | 304 µs |
| their error | 32 | 195 µs | 281 µs |
| twice their error, which is the round trip (kept) | 20 | 143 µs | 186 µs |

**A wrong guess about SEED-8.** Its file blamed a clock that never became sure, on cores that were two thirds full. The replica was never woken, and the cores were 96% full.

## Tests that were changed

No limit, timing or seed of a fault test changed. The open case of SEED-8 has another seed, with which it still shows.

| Test | Change |
|---|---|
| The checker's P5, for a replica that has missed a leap | Its two cycles counted from the first event of a replica in the new time. A leap now begins at the turbine, and replicas log nothing as they follow. So they count from the first such event, sample or clock probe of the turbine, which can be up to 50 ms after the leap. The replica is also left out when the others are judged, where before that held only if there was one other. `P5.CountsThoseCyclesFromTheTurbinesLeapAndBlamesNoReplicaThatHasFollowedIt` holds both. |
| `Garbage.ReachesEachOfAPortsDefencesAndPassesNone` | Its genuine frames come from `NodeLinks`. |
| The tests on shared cores | They are unchanged, but run on the lanes described above. |
| The scripts of PRESS-1 and PRESS-2 | They are `AStationsLink.*`, in one group of 50. The station's calm traffic is the same share of the link as it was, 57.5% and 23%, and the rate sets in after the start, as it did. Every machine has that rate, and not only the station. In groups of one the same two tests latch all 50 turbines, as the scripts did. |
