# Fresh seeds on the two-hop cycle

The cycle and the communication controller were new, so earlier campaigns said nothing about them. The aim
was 100,000 fresh seeds. Far fewer have run, because the machine was busy with builds.

## The first campaign

| Seeds | Commit | Failed |
|---|---|---|
| 8100000001..8100002000 | 5bdce6f5 | 2 |
| from 8100002001, stopped after about 500 | 5bdce6f5 | 1 |

None lost data or gave a wrong answer. But they ran before the fixes below, and three false alarms in
so few seeds suggest that there are more.

### A fault in the turbine

**A stop latched one cycle early** (fixed seed 329, overloaded). The latch adds the open cycle to a stop's age,
since a release takes effect only at its end. A pair without the leader is obeyed at the next wake, which has
already counted that cycle. So a stop of 91 ms counted as 101, and a ride-through of 100 ms was refused.

The actuator now takes that cycle off while it judges such a pair. A field in the latch for the rest of the
cycle would say so more plainly, but changes a header that most of the build includes.
The test is `RideThroughTest.APairWithoutTheLeaderHasAsLongAsAnyOther`.

### False alarms

| Seeds | The complaint | What the trace shows | The rule now |
|---|---|---|---|
| 8100001068, 8100001253 | P7: a spare did not wait | The old host was paused for longer than `spare_after_s`. It woke after the decision, and recorded the cycles whose samples had waited | A cycle does not count as heard if it was recorded late, and after the deciding note was due |
| 8100002471 | P6: a turbine ran with no proof | It left a proof, ran on an empty disk without ever having a majority, and then got back the disk with that proof, which was still true | An old disk counts if it comes back before the first obeyed command, and not only before the next sample |

The P6 case has a directed test, `AnOldDisk.GivesTrueProof…`. The P7 case has only its two seeds, in
`MovedRecords.AHostThatCatchesUp…`: plain pauses of 600 to 1,200 ms did not reach it.

## From seed 7,000,000

Ten threads played `tidal campaign --seeds A..B` in chunks of 400, beside builds, at 7 to 20 seeds a second. Each seed played all its
runs, so a quarter had whole gateways on old disks, and a quarter of the runs had two networks. The build changed as fixes came in.

| Seeds | Failed |
|---|---|
| 7000000..7041599 | 13, of which 11 now pass |
| 7500000..7505999, only their runs with whole gateways, after all the fixes | 2, which still fail |

### Two damaged replicas outvoted the sound one

In seed 7009399 a bit flipped in the law's memory of all three replicas, after the checksum and before the step. Two of them came
to one wrong state. They were a pair, the third replica was outvoted and took their state, and the turbine obeyed wrong commands
for the rest of the run: 27.9° of pitch for 27.7° at first. We had assumed that independent errors give different digests. But the
memory has only 2,048 bits, and a law clamps its values, so even different flips can end alike. We did not find out which it was.

| Option | Verdict |
|---|---|
| Excuse it in the checker, since promises.md let two equal errors through | No: the last release caught such flips |
| Step twice, as a deputy does | It also covers errors during the step, but doubles the step's work. Not measured |
| Rejoin whenever the state no longer fits its digest | One flip in the last two replicas would stop the turbine, where it now costs two cycles |
| **Mark the digest of such a state with the replica's index** | It pairs with no other, so it is outvoted or all replay, as before. It costs one more hash of the state in each step |

Equal errors during the step itself are still obeyed. So are those under a library, whose state is not hashed twice.

### A silent gateway witnessed nothing

Seeds 7033212, 7034044 and 7035070 lost a saved stop, limit and lock. The cause was a fix of minutes before: a gateway that has lost its disk no longer withdraws its
objection. The unit then goes on owing it, and a witness recorded nothing from a unit that owed it and was not behind. So it missed every order of that hold, and
later vouched for old disks. It now keeps the unit's values while its objection stands.

### A stop latched early again

In seed 7026020 the turbine woke 8 ms late, 93 ms into a ride-through of 100. The latch added a whole cycle at the first pair, and
latched. That cost nothing, since three pairs could no longer have come in time. We first eased the checker, but
`RideThrough.IsOwedToItsLastCycle…` demands that cycle on purpose. Now only the pair that would release the stop is judged too late.

### A hold that needed a person

Seed 7028033 failed I3 ([EXPORT-2](bugs/export-2.md)). During a hold, two gateways that were cut apart took export limits 73 ms apart, and the site then lost its
power. The unit had saved the lower one, and the higher one had the higher ordinal. No disk had gone back, but the gateways could not tell that from an order
of an abandoned history, so they neither raised the share nor vouched. Seeds 7046272, 7101128, 7502676 and 7505391 also ended held after two orders within about 0.1 s,
beside a slow disk or a cut. All five pass now that [the lower limit holds](export-without-guesses.md#two-limits-that-cannot-be-ordered).

### Cycles that no disk knew of

Seed 7031408 failed P1 ([CYCLE-1](bugs/cycle-1.md)). After a black start the turbine opened cycles 360718 to 360744 while all three replicas were dead, and then its disk was
emptied. The unit resumed at 360166. We first thought that no disk could know of those cycles. But the turbine had its time from a replica, which could have saved first.

| Option | Verdict |
|---|---|
| Have the checker number the cycles anew | No: the records and every reader of them would still be confused |
| Put the saved cycle of resumption in each vote | It changes the turbine's frames, to say what the clock's state can say |
| Reserve an hour at each start of a replica | A crash loop would move time on by an hour each round |
| **Call the clock cold, to a waiting turbine, until the disk has reserved its cycles** | One more sync in a black start. A turbine that hears no replica for ten minutes ceases to sample |

At first replicas with empty disks reserved cycles too. That put one more sync into every simulated start, and so moved every test's draws. Three tests then failed,
and we did not trace them. One was `one-percent-loss`, with 25 unserved per million for an expected 15, which suggests that its limit holds only for some draws. An empty disk is
now left as it was, so a unit that has never saved a state can still repeat cycles.

### False alarms

Each has a directed test in `tests/mutants/mended.toml`, but for 7035790: a plain pause and cut did not reach it, so a test plays the seed.

| Seeds | The complaint | What the trace shows | The rule now |
|---|---|---|---|
| 7001999, 7007364 | P7: a spare did not wait | A cut had just ended, and the old host voted again. But one end had restarted, so its peers were still challenging its frames | A replica counts as heard from four cycles after a cut |
| 7035790 | The same | The old host woke from a long pause while it was cut off, and recorded the cycles that it had missed | Those count as heard only if it caught up on them outside a cut |
| 7005255 | I2: released without an export share | A gateway that an engineer had left out came back and passed the order on. The power failed 140 ms after its return | That copy does not count against the generation that was already released. The first gateway's still does, a second after its return |
| 7010350 | P4: stopped with one replica lost | Two clocks had jumped. One replica was still unsynchronized, but had recorded a decision as reintegrated | A replica is not back before it is synchronized |
| 7031180 | No recovery | Both gateways objected, and restarted with no disks. An objection now stands until an engineer confirms, but the simulated one looked only where a gateway still knew why | That engineer confirms there too |

### No faster seed

A seed takes 0.5 s of CPU. The profile is flat: SipHash has 16%, and no other function 4%. A build with link-time and profile-guided
optimization took 7.5 and 7.7 s for 20 seeds, against 7.3 and 7.6 without. GCC found that the profile's source locations did not match,
so that may show only that link-time optimization gains nothing.

## The 13 failures on 022c1c42

We guessed that most would be false alarms. Two were. `tests/mutants/mended.toml` names the directed tests.

| Seeds | The complaint | The cause | Now |
|---|---|---|---|
| 7073774, 7066612 | P8, P3: a unit is released without a lock or a limit, though a disk has a copy | [The witness's rule](witness.md#descent) | Mended |
| 7046272, 7101128 | P8: a unit stays held | [EXPORT-2](bugs/export-2.md) | Mended |
| 7046217 | P1: a cycle is sampled after a later one | [CYCLE-1](#cycles-that-no-disk-knew-of) | Mended |
| 7102369 | P3: one order is applied twice | A replica and the gateway came back on disks of an abandoned history, whose cycles were later. Uses of keys are merged by their cycles, so that replica's hid the true one, and the gateway did not notice that it had lost claims | A replica takes uses only from peers in its generation, and drops its own if the generation that it joins has forked from its disk, or began before that use. A gateway checks each pair of reports by itself |
| 7047457, 7076231, 7079611 | A stage is not finished | One plan dropped a link and the next brought it back, with its sequence numbers from zero under the same incarnation. The other host took its frames for replays | A new link counts on from all that its node has sent |
| 7108097 | P7: a spare did not wait | The old host was heard again by one survivor. The leader's links were slow and lossy, and it went by that survivor's older heartbeat | A silent replica is replaced only on a heartbeat from the last two cycles |
| 7061717 | No recovery in time | A slow sync of the plant took 2.5 s of the 5.5. The gateways' write of the export shares then missed the cold start, and the units stayed held for 1.5 s more | A write to a held unit is repeated in the next period |
| 7042784 | P4: a trip with no cause | False alarm. The plant was paused for 3.8 s, so a sensor's alarm had too few good readings to clear | The checker's 3 s leave out the cycles that a paused plant did not sample |
| 7062333 | P4: 425 cycles missed | False alarm. All three replicas died 1.4 ms after a new run's first decision, and came back on old disks. The turbine had obeyed nothing, so it latched no stop | That decision does not start the plant's deadline if two replicas are killed within three cycles of it |

## Counts by commit

| Commit | Seeds | Played | Failed |
|---|---|---|---|
| 022c1c42 | 7041600..7117999 | 76,400 | 13 |
| a1811b58 | 7200000..7207799 | 7,800 | 3: two of CYCLE-1, and a stage. They pass since the fixes above |
| 645691de | 7207800..7212999 | 5,200 | 0. At the earlier rate only one would be expected, so this shows little |

At 96a31958, one of the seeds 7300000 to 7307999 failed, and is not traced: in 7302510 turbine 1 has no commands at the end.
