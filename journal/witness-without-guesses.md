# A witness without guesses

The witness dated orders by the gateways' clocks, and each bug had added a condition: `is_behind` had six ways out, and five functions
ordered parameters. [LISTED-1](bugs/listed-1.md), [LISTED-11](bugs/listed-11.md), [WITNESS-3](bugs/witness-3.md) and
[WITNESS-8](bugs/witness-8.md) were left. `src/gateway/link/witness.hpp` has the three rules that replace them.

## Which law or parameter is the later

| Option | Result |
|---|---|
| Switch the turbine off when in doubt | That was LISTED-11: the next start used the wrong value |
| Ask whenever they differ | Not built. One restored backup would ask about every turbine, though only one answer is right |
| **Retake where no later order can be lost, and ask otherwise** | Chosen. That is so for a parameter that the unit never had. It is also so if no gateway has accepted the unit, and it started from the entry's own past |

We also retook any law at a unit that was never configured, which was [LATCH-3](bugs/latch-3.md). Doing so only until a gateway had accepted
the unit still lost a law in 18 of 400,000 histories: an engineer's `--choose present` leaves a unit unconfigured.

For the entry's past the gateway keeps its generation's ancestors. They are in a second file, so that the previous release still reads the first.

Gateways still send their UTC, though no rule of the witness reads it. A cold start blocks for a disk with a higher mark than the best one's,
which may be the last copy of a lock, and a gateway of the previous release needs those marks too.

## When a latch has ended

"Only if its own run shows that, or the count of restarts has risen" would hold a sound turbine whose restart was decided, and lost unsaved in a
power cut. But once a unit has saved the run that latched, it refuses every proof without the latch. So only a latch in a run that the unit never
saved needs the count. `src/gateway/link/watched_latch.hpp` has the rule.

We first let a higher count end any latch at once. That lifted two trips, since a count may be older than the latch that it is kept with
([LATCH-1](bugs/latch-1.md), [LATCH-2](bugs/latch-2.md)). Now it must be a deciding replica's, in a note that is no older than its entry.

Causes pass between gateways by a question, and not by the ledger. A ledger cannot say that a gateway saw nothing, and a restart by cause needs that.

## The search

`TIDAL_HISTORIES=FIRST:COUNT gateway_tests --gtest_filter='RandomHistories.*'` plays histories of one to three gateways with locks, stops, limits,
laws, parameters, shares, trips and wrong clocks. CI plays 20,000. The first run lost nothing, and objected needlessly in 17. The shortest of those was
[HOLD-4](bugs/hold-4.md), and the judge's excuse for that had missed the cold starts that follow the return of the old disk.
We had also thought that the ancestry reaches eight cold starts back. It reaches one fewer for each other gateway that is away.
Nor does HOLD-4 need an old disk: a gateway that dies between its vouch and its save, and stays away that long, has as old an entry (seed 14284).

Then 400,000 fresh histories (100,000 from each of the seeds 1, 2, 3 and 4 million) gave 20 failures:

| Count | What | State |
|---|---|---|
| 1 | A parameter was lost. A unit with equal values had replaced `added_in`, though it did not descend from that | Mended |
| 9 | A trip was lost. In those that we read, a gateway lost the disk that had it, the unit was confirmed, and that disk came back | Open, in [UNIT-1](bugs/unit-1.md) |
| 10 | A needless objection. Those that we read had a gateway's disk from many cold starts before | Not traced; probably HOLD-4, through a latch's note |

It plays no late report, no unequal disks, no lost proof, and no share that is set during a hold.
