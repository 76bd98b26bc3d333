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

Neither of the other rules was kept, since each gives up the slow core.

## Counting finished wakes

A core with a late lane always has work. So while it has one, the guardian counts the wakes that its replicas finish, from their mailboxes. That measures a share of the core, so no thief's
period can hide from it, and it needs no thread. `CorePace` credits each wake with 200 µs. A core is *slow* once 1.5 slots are unaccounted for, and *full* once it has had a late lane for two cycles on end.
Only those cores lose a lane, and a full one only to a core with room. We did not count turns of lanes, because one turn can hide a batch of two slots.

The runs below used the switches and the trace of 9e9294a0 and c3fac76a, on 32-core AMD EPYC VMs that ran nothing else. Rows of one table took turns on one VM.

| `server-returns` | Withheld, s | Lanes that left home | Unserved per million | Stops | Broken |
|---|---|---|---|---|---|
| by lateness | 0.7; 1.7; 0.1 | 164; 174; 155 | 0; 21; 0 | 0 | none |
| by finished wakes | 17.9; 0.4; 0.1 | 240; 71; 19 | 2,091; 0; 3 | 164; 0; 0 | P4, P7; none; P7 |

**So by itself it cut the moves by over half on a quiet machine, and showed no gain in service.** The old rule passed all three, so the guess above was weaker than it looked.
`slow-core` passed twice and `slow-core-restarts` once, with no stop. Most of the moves that remain come in the half second of the kill.
We take those to be of the dying host's lanes, which look late until their process is reaped. That is not mended.

## Why a half-idle machine had a full core

Twelve of the 32 cores are kept for housekeeping and turbines, and are 20 to 45% busy. The other twenty have two lanes each: 44% busy under the shipped law, and 78 to 96% under ROSCO, for equal work.
Which core is busiest changes from run to run, so we put the spread down to the VM's host. The mean had looked like 70% because a drill's average includes seconds in which few libraries are called.
A lane that stays behind rests for a sixteenth of the time, so 94% is full. More cores for lanes would not help, because with fewer than 40 some core still has two lanes. And every fallback core was as full.

So half of the housekeeping cores are now *relief cores*. Each takes in one lane whose fallback has no room. With a timer for each call, ROSCO without faults left 2,046 per million unserved under the old guardian, and
0 and 1,488 under the new one with relief cores. With [the cheaper calls](libraries-in-service.md#no-timer-for-most-calls) it left 2,323 without relief cores (21.8 s withheld), and 269, 0, 0 and 0 with them (8.6, 4.5, 0.2 and 0.3 s).
Those runs differ too much in their machines to give the gain of relief cores alone. Nine more ended in an error, because the drill did not yet watch those cores for stalls.

## Joiners

What remained came as 400 replicas rejoined. A joiner took its full priority once its clock was synchronized, and so restored and replayed among the serving replicas, with its library above them.
Both now stay below until the replica is a member.

| Scenario | Full priority | Withheld, s | Unserved per million | Stops | Reintegrated, p99, s | Broken |
|---|---|---|---|---|---|---|
| `rosco-short` | once synchronized | 9.7; 0.8; 0.2 | 835; 41; 680 | 22; 1; 29 | 0.8; 0.8; 0.6 | P4, P7 in each |
| | once a member | 44.3; 0.3; 0.2 | 58,497; 2; 0 | 912; 0; 0 | 2.1; 0.6; 0.6 | P4, P7; P7; none |
| `rosco-faults` | once synchronized | 1.8 | 18 | 1 | 0.7 | P4, P7 |
| | once a member | 0.5 | 5 | 1 | 0.8 | P4, P7 |
| `server-returns` | once synchronized | 2.8; 0.0; 0.2 | 106; 0; 0 | 1; 0; 0 | 1.3; 1.1; 1.2 | P4, P7; none; none |
| | once a member | 1.4; 0.1; 0.0 | 1; 0; 0 | 0 | 1.5; 1.1; 1.1 | none |

Twenty stops latched in the run with 44 s withheld. We cannot say how much of that run is due to the change.
On the VM before, without this change, `server-returns` missed nothing twice, `rosco-short` missed 6 per million and broke P7, and `rosco-faults` missed 2,051 with 69 s withheld.

## All together

`tidal drill` of each scenario, at a1811b58 and c0d485ba in turn on one such VM. The later commit also has changes to packing, gateways and turbines that were not measured apart.

| Scenario | Build | Withheld, s | Unserved per million | Stops | … latched | Controller cores | Broken |
|---|---|---|---|---|---|---|---|
| `rosco-faults` | before | 4.0; 6.2; 0.4 | 51,428; 24,430; 3,561 | 578; 230; 71 | 24; 16; 3 | 15.8; 15.3; 14.8 | P4, P7 in each |
| | after | 1.4; 1.7; 0.3 | 20; 56; 0 | 3; 5; 0 | 0 | 14.0; 13.3; 12.9 | P4, P7; P4, P7; none |
| `server-returns` | before | 0.1; 0.0; 0.1 | 2; 0; 0 | 0 | 0 | 13.2; 11.0; 11.5 | P7; none; none |
| | after | 0.2; 0.1; 0.1 | 9; 0; 0 | 0 | 0 | 13.4; 12.6; 12.4 | none |
| `slow-core` | after | 0.1 in each | 0 | 0 | 0 | 7.6 in each | none |

Only the third pair of `rosco-faults` had an equally quiet machine. `server-returns` served no better than before, and took more CPU in each pair, for a reason that we have not found.
Its one collapse on a quiet machine did not recur with either build, so we cannot claim to have mended that.

## Overload, measured again

These are from before the last four sections: drills of 3 s at ccd1ebf8, with 200 turbines on three hosts in stations of 10, under `taskset` on five cores of a shared VM. That leaves the lanes three cores, and the
housekeeping core as a fallback, from which nothing was stolen. Controllers took 2.4 to 2.8 cores, or 2.2 to 2.4 with the leaders dead. Records went to memory, since two earlier tries did not start while the disk was slow.
Every promise held, no stop latched, and no record was lost.

| Fault | Withheld, s | Three runs | Target |
|---|---|---|---|
| All hosts paused for 50 ms | 0; 0.8; 0.1 | the last miss came 2; 212; 5 cycles later; 0; 4; 0 turbines missed any after the tenth | 10: **missed** in one |
| Every leader killed | 0; 0.2; 0 | no cycle missed | met |
| 60% of each core stolen for 200 ms | 0; 0; 0 | the last miss came 4; 17; 2 cycles later | 10: **missed** in one |
| 32% stolen for 2 s, which leaves about 80% of the need | 0.5; 0; 0 | 32; 52; 76% of the turbines missed nothing | 70: **missed** in two |
