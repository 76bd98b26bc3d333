# Is a late lane's core busy, or stalled?

**Problem.** `server-returns` broke P4 and P7 at 1,000 turbines, and so did ROSCO at 400 ([ROSCO-1](bugs/rosco-1.md)). We guessed at one cause for
both: the guardian takes a busy core for a stalled one, and moves its lane to a core that is full.

**Method.** 39d73c80 traces the guardian, and has three rules for it. They took turns on a 32-core AMD EPYC VM that ran nothing else.

- *As it is:* a lane that is a slot late moves, for a second.
- *No moves.* Replicas are still demoted.
- *A probe.* Each core has a thread above its replicas, which the guardian wakes when a lane is late. The lane moves only if that thread takes 250 µs to
  answer. It waits a cycle before it fills a core past 80%, and goes home once its own has answered promptly for three cycles.

`rosco-short`, in that commit, has the kinds of fault of `rosco-faults` within 12 s. These are all the runs. They are one or two of each, and so are evidence of causes only.

| Scenario | Rule | Withheld, s | Lanes that left home | … a core on which a lane had turned within 3 ms | Unserved per million | Stops | Broken |
|---|---|---|---|---|---|---|---|
| `server-returns` | as it is | 4.2; 0.2 | 176; 142 | 154; 133 | 312; 2 | 19; 0 | P4, P7; P7 |
| | no moves | 0.3 | 0 | | 0 | 0 | none |
| | a probe | 0.1; 0.1 | 11; 14 | 5; 4 | 56; 0 | 0; 0 | none |
| `rosco-short` | as it is | 0.4 | 26 | 13 | 277 | 14 | P4, P7 |
| | no moves | 0.1 | 0 | | 27 | 1 | P4, P7 |
| | a probe | 0.1; 0.2 | 2; 12 | 2; 4 | 29; 819 | 2; 17 | P4; P4, P7 |
| `slow-core` | a probe | 0.1 | 5 | 3 | 26,295 | 397 | P4 |

No stop latched. Over half of the 819 came with one stall of all the replicas' cores.

## What that shows

**The guess fits `server-returns`.** Nine moves in ten left a core that was still running lanes, and the three runs with few moves or none passed.
We did not run 7e675af0, so whether this is a regression is still open.

**It does not explain ROSCO.** That breaks both promises with no move at all. Its busiest core is 90 to 100% busy by `/proc/stat`, where our arithmetic had said two thirds.
So lanes shed on their own cores, and moves make that worse: 22 of the 26 went to a core whose lanes' shares then added up to over 80%.

**The guardian cannot simply go.** The probe missed nearly all the thefts of `slow-core`, and 397 stops followed. The probable reason is that the
guardian asks once a millisecond and the thief's period is 500 µs, so each question falls at the same point of it. A probe would have to measure the share of the core that it gets, and not one delay.

**A lane's `busy_percent` is a poor measure of room.** It counts the time for which the lane waits behind its neighbours, so one core's lanes added up to as much as 319%.

**A returning server fills the housekeeping cores.** They were 94 to 99% busy while its 1,000 replicas started, against 30 to 50% otherwise. The replicas were back after 1.0 to 1.5 s (p99), under every rule.

## Decision

The guardian stays as it is, since each other rule gives up the slow core. Two things are next. A lane could count as stalled only when no lane of its core has had a turn.
And we do not know why ROSCO's busiest core is so far above the mean, which is about 70%.

## Overload, measured again

These are drills of 3 s at ccd1ebf8, with 200 turbines on three hosts in stations of 10, under `taskset` on five cores of a shared VM. That leaves the lanes three cores, and the
housekeeping core as a fallback, from which nothing was stolen. Controllers took 2.4 to 2.8 cores, or 2.2 to 2.4 with the leaders dead. Records went to memory, since two earlier tries did not start while the disk was slow.
Every promise held, no stop latched, and no record was lost.

| Fault | Withheld, s | Three runs | Target |
|---|---|---|---|
| All hosts paused for 50 ms | 0; 0.8; 0.1 | the last miss came 2; 212; 5 cycles later; 0; 4; 0 turbines missed any after the tenth | 10: **missed** in one |
| Every leader killed | 0; 0.2; 0 | no cycle missed | met |
| 60% of each core stolen for 200 ms | 0; 0; 0 | the last miss came 4; 17; 2 cycles later | 10: **missed** in one |
| 32% stolen for 2 s, which leaves about 80% of the need | 0.5; 0; 0 | 32; 52; 76% of the turbines missed nothing | 70: **missed** in two |
