# Keeping time without masters

**Problem.** 1,600 clocks drift by up to 200 ppm and start up to a second apart. Slots are 1 ms wide. Three clocks
cannot outvote one that tells each peer something different, and a few time masters would be a weak point whose loss
stops the entire array.

**Design.** Two tiers. A unit's turbine is its fourth clock, which is enough for the fault-tolerant average. Across the
array each replica corrects its rate towards four distant replicas, by at most 500 ppm, and its unit follows. We call
that the *array correction*. The first gains came from a rough numeric model, and gave 37 µs in a unit at the first try,
both simulated and real (p99.9, 400 turbines).

## Readings are intervals

A frame is stamped in user space, and its sender may stall before the send. So no reading is trusted for what it says,
only for the interval that its round trip proves, widened by 900 ppm of its age. We keep the narrowest, unless a newer
one contradicts it. There is no filter to tune, and the same intervals give the error bound of P5.

## The cold start

At a cold start the clock that is furthest ahead wins, and its time spreads from peer to peer. A median would tolerate a
faulty clock, but array time is arbitrary, and "latest" has the property that matters: it is at or after every turbine's
saved cycle, so cycles never go back. A replica ends the search once it has heard all its peers for 30 cycles, and
nothing has moved; the rest then copy it.

At first those 30 cycles could pass before the last peer was heard. Some drills then showed 2.8 ms of skew, which we
took for an effect of the leaders that they killed. Five more drills, and 168 simulated starts, did not show it. When
one did, the probes put a single unit 2.9 ms ahead from its first cycle. It had the latest clock, but was cut off for
0.4 s by processes that had yet to start, and the array settled on the second latest. Its own replica had seen no clock
move all along, so it ended the search as its last peer appeared. Slewing back took five seconds.

Each turbine saves a *ceiling*: a cycle number an hour ahead, above any that it has used. A ceiling of a few seconds was
the first idea, so that a restarted plant could wait it out. But then a disk that stalls for those seconds stops 400
turbines. Instead a restarted plant takes its replicas' time, and uses the ceiling only if nobody is running.

That was a wrong guess in one respect: it rested on timing. In 4 of 108,000 seeds a plant restarted just after its
unit's clocks had gone back, or after a leap that it had not saved, and used cycle numbers twice. So there is now a
short lease as well. A restart waits out 1.5 s past the saved cycle, and a leap beyond that is saved before it is made.
Only running on from one cycle to the next needs no disk.

## What the simulator corrected

| Seeds | What happened | Change |
|---|---|---|
| 5023, 5075, 5517 | A clock running 5% fast stepped, was synchronized at once, and was out of bound before its next reading. | Two cycles of probation after a step. |
| 378, 10836, 23204 | With one replica down, another's clock jumped 200 µs. It stayed synchronized itself, but the *good* replica could no longer find two clocks within the bound, and the turbine stopped. | Being within the bound of the turbine is enough, if another replica is within twice the bound. |
| 23238 | After 1.5 s at 5,000 ppm the rate term had wound up to its clamp, and the healed clock overshot by 120 µs. | The clamp went from 900 to 450 ppm, and a step clears the term. |
| by reading | A turbine whose clock jumped an hour ahead opened that cycle, was corrected, and would have waited the hour. | After a leap, an unsynchronized turbine listens for six cycles first. |

The second was proposed as a fault of the checker: two faults at once, so excuse it. But a clock within its bound has
not failed, and the fix was in the system.

The offset gain later went from 0.1 to 0.2: with one replica dead, a good follower sat 80 to 90 µs from its turbine, and
one slow round trip could use up the rest of its bound.

## A step too many

In seed 3324721166823265 one replica was dead, and another's clock jumped by 178 µs on a slow network. The good replica
went silent and the turbine stopped. We blamed the rule that says when one clock confirms another, which had just
changed. A print of every reading showed otherwise. The turbine read its two replicas at -30 and -184 µs, and was
unsynchronized because of the second. The two "agreed", being within the bound of each other, so it stepped to their
middle: 107 µs away from the good one. Now a clock stays put if the fault-tolerant average says that it is close. Over
960 runs aimed at this case, P4 broke three times before and never after.

## Across the array

| Array correction, ppm for each µs | Simulated, 100 turbines | Real, 400 turbines |
|---|---|---|
| 2 | 491 µs (42 in a unit) | 628 to 691 µs |
| **4** | 268 µs (44 in a unit) | 333 to 585 µs |

With every leader dead for two seconds, real skew reached 850 µs. That looked like a transient, and was not: left dead
in the simulator, the array kept drifting apart. The array correction used the same average as tier one, which makes no
correction from a single reading, and little from two. But tier two needs no such care, because a unit outvotes a
replica that corrects the wrong way. Simulated, 200 turbines, three seeds:

| Correct towards | ppm for each µs | Steady state, µs | Leaders dead for 6 s, µs | In a unit, µs |
|---|---|---|---|---|
| the fault-tolerant average | 4 | 253 to 299 | 1,869 to 2,423 | 32 to 35 |
| the same, or half of a single reading | 4 | 256 to 300 | 841 to 1,063 | 32 to 35 |
| the median of the others | 4 | 224 to 284 | 533 to 692 | 32 to 36 |
| **the median of the others** | **5** | 218 to 282 | 440 to 666 | 33 to 38 |
| the median of the others | 12 | 204 to 275 | 275 to 548 | 41 to 43 |

More gain lowers the skew across the array and raises the skew in a unit, which matters more. The skew across the array
affects only how evenly the ten phases spread the load.

## A turbine that outvoted the array

With all 400 leaders dead for two seconds, real skew was still 708 µs, against a target of 500. We suspected the
restarted replicas, and were wrong. The probes showed nine clocks in ten within 130 µs of the middle, and a few entire
units leaving it at a steady 170 ppm, from the kill until their leaders were back.

A unit with three clocks follows their median, and a turbine made no array correction. So it took both replicas to move
the unit. If one had lost its four distant peers, as one in 81 does, it sided with the turbine, and the other was
outvoted for ever. Now a clock that reads no distant one corrects its rate towards its unit, by the same clamped rate.
Simulated, 400 turbines, leaders dead for 4.5 s, trips of 15 to 30 µs, seeds 2 and 3:

| Turbine's gain | Such a replica's gain | Array, µs | In a unit, µs |
|---|---|---|---|
| 0 | 0 | 931, 1,243 | 32 |
| 0.4 | 0 | 436, 612 | 29 |
| 0.8 | 0 | 323, 461 | 29 |
| 0.2 | 0.2 | 405, 525 | 29 to 30 |
| **0.4** | **0.4** | 287, 366 | 29 |

More gain towards distant clocks did nothing (1,206 µs for seed 3, at 12 ppm for each µs). The price is noise in an
array of one turbine, where all four clocks do this: 25 µs in place of 23. The simulator had hidden most of this,
because the jitter of its usual network blurs a median into a mean: it gave 414 µs for the same drill.

Our first version let a replica that was 230 µs off draw the turbine halfway to it, so now each clock's contribution is
limited before two are averaged. A limit of one full array correction gave 328 and 407 µs; two gave 282 and 372. Five
real drills of `scenarios/leaders-killed.toml` on each build, in turn, gave 597 to 645 µs before (`7e6a45f`) and 288 to
312 µs after (`0044975`). In a unit, 38 µs became 31.

## A reading acted on twice

Between separate machines round trips vary so much that a narrow reading is kept for many cycles. In each of those
cycles the clock corrected by a fifth of the same offset, so clocks overshot and oscillated. Now the corrections already
made are subtracted from the reading. Simulated: 8 turbines, a host dead, a bound of 2 ms, trips of 0.5 to 1.1 ms and up
to 1.5 ms more at one host, 12 seeds.

| Subtracted | Stops | Worst skew in a unit, µs | The same on a quiet network, leaders dead |
|---|---|---|---|
| nothing | 48 | 1,356 | 29 |
| every slew | 4 | 469 | 43 to 45 |
| **what a slew has beyond 500 ppm** | 9 | 617 | 29 |

On a quiet network a steady slew only keeps pace with drift. Subtracting it took most of the margin to the target of
50 µs.

## A replica that cannot hear its turbine

With one replica dead, another stopped hearing its turbine for 100 ms, and the unit missed a cycle in 2 of 500 seeds.
The last reading was 32 ± 63 µs and 112 ms old, which at 1,400 ppm makes 251 µs. Our first answer was to shorten the
test's cut. That was wrong, and is undone.

The 1,400 ppm allowed each of two clocks its drift and a full array correction. But a clock knows how it has steered
itself. So a reading now ages by both drifts and the other's array correction, 900 ppm, and this clock's own steering is
added as it really was. That is narrower when it steers little, and wider when it slews by more than a full array
correction, which the old bound overlooked. None of the 500 seeds misses a cycle. Slower ageing would have let a dead
replica's reading confirm a clock for a quarter of a second, so a clock that has been silent for 15 cycles no longer
counts.

That change left a gap, which one seed in 108,000 found. An oscillator that ran 5% slow during a round trip made a
reading look only 2 µs wide. It was kept for 15 cycles as the narrowest, while this clock's steering, which the choice
of reading did not count, took it past the bound. A good clock fell silent. Now the choice counts it too.

The leader could also have passed on its own reading of the turbine. We did not build that: it changes the header of
every frame, for a case of two faults at once.

## Just outside the bound

Two seeds in 216,000 stopped a turbine with one replica down and the other two nearly right, on a network as slow as the
config allows. In one a replica was 200 µs from its turbine; in the other the turbine stepped 100 µs on jittery
readings. An unsynchronized replica listened for three cycles, stepped, and kept silent for two more. Its turbine stops
after three.

We generated 3,000 runs of that kind, with three turbines each: one or two hosts' clocks stepped by 100 to 330 µs, and a
host killed within 70 ms of it. Most have two replicas at fault, so a stop is allowed; a run fails if it has a stop that
is not.

| | Runs that failed | Stops |
|---|---|---|
| as it was | 101 | 3,109 |
| a turbine never steps by less than the bound | 52 | 3,046 |
| an unsynchronized replica within two bounds of its turbine at once steps half the way | 0 | 157 |
| the same, and is silent for that cycle | 0 | 246 |
| **that, and the turbine's rule** | 0 | 247 |

The third row lets a clock step between two frames that both say it is synchronized, so its peers would keep readings
that are no longer true. So we accepted the one silent cycle. The turbine's rule gains nothing here, but it is what
fixes the second seed.

A later seed showed why such a clock was slow to notice. It had jumped by 255 µs, but on that network each reading is
130 µs wide either way, so the new ones still overlapped the kept ones, and it slewed back at 12 µs a cycle,
unsynchronized only twelve cycles on. A reading now gives way once a newer one's middle is further off than the wider of
the two errors.

## One rule for resynchronizing

By then an unsynchronized clock had four rules: two guards against a small step, a third for turbines, and the half
step. Each had come from one seed. The half step already served every replica within two bounds, so the guards were all
asking whether the clock was near. Now that is the only question, and two bounds the only threshold.

We compared five kinds of simulated run, each with three turbines. The first is that of the section above. Each cell has
the stops in 500 runs, most of them allowed, and in brackets the runs that failed.

| When near | Small steps, a host killed | A replica steps up to 800 µs | Turbines do | Jitter | A faulty oscillator |
|---|---|---|---|---|---|
| the four rules | 178 | 894 | 380 | 712 | 487 |
| half the way to the middle of the agreeing pair | 376 (4) | 896 | 383 | 763 | 498 |
| half the way to the nearer of that pair | 525 (18) | 897 | 391 | 787 | 510 |
| half the way to the turbine, and near is one bound | 335 | 1,153 | 581 | 715 | 512 |
| **half the way to the turbine** | 165 | 894 | 380 | 715 | 492 |

We had hoped for one target as well as one threshold, and were wrong: a clock that is near must aim at the turbine, by
whose clock it is judged. Over 3,000 runs of each kind the four rules stopped 15,958 turbines and the final code 15,901,
and neither failed a run. So the gain is only that there is less to understand.

## Clocks that are no longer heard

Two seeds in 320,000 came of trusting a silent clock for too long.

- 504599385834592: one replica had died, and another jumped by 183 µs. The dead one's last reading stayed in the
  average, which halved each correction. Ten cycles later the jumped clock was still out, became unsynchronized and cost
  a cycle. A clock now steers by those that it has heard in the last four cycles, if there are two.
- 504599385858216: the turbine had received nothing for 2.4 s and drifted by 800 µs. One replica, cut off from everyone,
  stayed synchronized for 15 cycles on old readings of its two peers, which meanwhile stepped to the turbine. It sent
  nothing, but it was wrong to count as synchronized. Going over to the turbine takes five cycles, so a replica that its
  turbine does not confirm must now have heard both peers within four.

## No replica to spare

With one replica of every unit dead for long, skew across the array grew without limit, and 2,794 µs was seen. In the
simulator (400 turbines, 40 hosts, ±200 ppm, trips of 15 to 20 µs, 20 s, seeds 1 to 3) it was 363, 972 and 469 µs with a
follower of each unit dead, and 390, 1,435 and 300 with a zone dead. A print of every reading, and some arithmetic, gave
two causes.

- **A unit held back the one replica that was correcting.** In the worst run two slow units had drifted 1 ms off
  together. In each, one replica made the full array correction, and the other's only living peer was in the other unit,
  so it made none. The turbine followed half of their mean, which made 125 ppm against a drift of 200.
- **The graph could fall apart.** A unit's two survivors lose all eight peers once in 6,561 times, which is one array
  in 17.

We compared fixes in a throwaway loop around the real `ArrayClock` and planner, fifteen times as fast as the simulator.
Each cell is the worst skew across the array in µs, in 15 s and over 6 to 12 seeds (2 in steady state). One replica of
each unit, drawn at random, is dead. "Alike" gives a unit's four clocks the same drift, which makes rare cases common.
"Noisy" has 130 µs of jitter in place of 5. The *unit correction* is a clock's correction of its rate towards the rest
of its unit.

| Fix | Steady state | Dead | Dead, alike | Dead, noisy |
|---|---|---|---|---|
| none | 208 | 1,766 | 3,708 | 1,253 |
| one of the two tours goes through entire units (kept in the rows below) | 284 | 1,405 | 2,770 | |
| gains doubled for the unit correction, and tripled for the array correction | 108 | 457 | 1,033 | 413 |
| that, and every replica makes a unit correction too | 102 | 237 | 289 | 1,034 |
| that, but only by the share of its distant peers that it has lost | 108 | 192 | 270 | 442 |
| **the unit correction is smoothed, and replaces the rate term** (array correction of 12 ppm for each µs) | 131 | 290 | 340 | 407 |
| the same with an array correction of 8 | 188 | 421 | 564 | 499 |

Neither half is enough alone: with the old graph and gains like the fourth row's, one seed in ten still reached
1,182 µs. Two tours through units gave 468 µs in steady state. We had guessed that the median of distant clocks was to
blame, but their mean changed nothing (983 µs instead of 972).

The fix that we kept has one mechanism fewer. Every clock's rate follows the median of the *other* clocks of its unit,
smoothed over 33 cycles. A replica adds its array correction, now 10 ppm for each µs, and only the sum is limited, to
500 ppm. So the ageing of a reading now covers all of another clock's rate, where it used to leave out up to 450 ppm. To
keep a clock that needs a larger correction than that as close to its unit as before, the offset gain went from 0.2 to
0.22. We first raised the limit to 550 ppm instead. That aged readings faster, and on the slowest network a replica that
could not hear its turbine for 100 ms, with another dead, missed a cycle in 102 runs of 600. It had been 65, and is now
77; of 1,800 turbines, 6 stopped where 3 had.

The new graph has longer paths (6 links instead of 5, at 4,000 turbines), and that showed a third fault. In a cold start
each clock stepped only as far as was certain, and so fell one trip behind at each link. Those first cycles had been the
worst skew of every steady-state run. A long step now goes to the reading's middle.

`tidal sim`, 400 turbines on 40 hosts, seed 2, trips of 15 to 20 µs, 61 s after the deaths. Skew across the array in µs,
and in a unit in brackets:

| Dead | `extremes` | `uniform` | `wander` |
|---|---|---|---|
| `follower:all` | 220 (18) | 143 (9) | 156 (9) |
| `leader:all` | 211 (11) | 129 (9) | 175 (8) |
| `zone:0` | 240 (12) | 156 (9) | 158 (9) |

| Steady state, `extremes`, seeds 1 and 2 | Before, 10 s | After, 5 s |
|---|---|---|
| trips of 15 to 20 µs | 201 (27), 191 (26) | 132 (14), 116 (15) |
| 30 to 70 µs, the default | 262 (32), 223 (32) | 160 (26), 154 (26) |
| 60 to 150 µs, the slowest allowed | 453 (50), 417 (50) | 303 (54), 231 (54) |

So a unit's own skew is 4 µs worse on the slowest network, which is the price of the stronger array correction. One real
drill, of 30 s with `follower:all` killed and 40 operators, gave 224 µs across the array and 14 in a unit, and missed no
cycle.

## After an outage

A turbine that was cut off went on steering by the noise in its last readings for 25 cycles, and a paused clock kept
whatever rate that noise had last given it. Now a clock that hears nobody does not slew, and its rate is smooth. The
table gives the milliseconds from the end of an outage of 450 ms until the last replica, and the last turbine, was
synchronized: 20 turbines, the default network, two seeds, probes each millisecond, and the limit of 550 ppm. `Outage.*`
holds the final code to 30 ms.

| | Before | After | Before, a follower dead | After |
|---|---|---|---|---|
| every host paused | 21, 14 | 21, 9 | 22, 18 | 21, 9 |
| the plant cut off | 0, 47 | 0, 19 | 38, 35 | 20, 26 |
| the plant paused | 0, 57 | 0, 10 | 32, 35 | 2, 10 |

On the slowest network it took up to 97 ms before, because readings there are nearly as wide as the bound. We have not
measured that again.

## Steering by old readings

That change broke `TheLastTwoKeepTheirEpochOnASlowLink`. On a slow link a narrow reading is kept for 15 cycles, and its
offset was added to the unit correction in every one of them. The two replicas swung past each other, further each time
(10, 21, then 45 µs apart), until a wide reading contradicted the kept one and replaced it. Now a reading corrects the
rate only in the cycle after it was taken.

We expected that to help a replica that cannot hear its turbine too. It did not, and neither did counting an old reading
as a zero offset. However far a clock steers after a reading adds to that reading's error, which uses up the bound, and
we had made the rates larger. So a clock that is synchronized, but has lately heard only one other of its unit, now runs
at its oscillator's rate. That lasts 15 cycles at most. The table is for the scenario of `Outage.OneOfTheLastTwo*` with
`extremes`, in `tidal sim`, seeds 1 to 600: 7,200 turbines.

| Steering | Missed cycles | Stops, none latched |
|---|---|---|
| before "No replica to spare" | 935 | 14 |
| after it | 1,328 | 33 |
| a reading corrects the rate once | 1,349 | 50 |
| that, and an old reading counts as a zero offset | 1,258 | 42 |
| **a reading corrects the rate once, and no rate correction while synchronization rests on a silent clock** | 658 | 9 |

With `follower:all` dead (400 turbines, `extremes`, trips of 15 to 20 µs, 15 s, seeds 1 to 3) skew across the array is
243, 217 and 221 µs.

## What a reading cannot show

A reading's interval allows for the drift of both clocks, for the local clock's own steering, and for any rate that the remote
clock steers by. It does not allow for a correction that the remote clock makes while none of its frames arrive. Such a correction
moves that clock by up to 22% of its distance from its unit in each cycle, or by up to half the bound towards its turbine if it
hears only one synchronized clock. If it has just become unsynchronized, it moves by up to the bound at once. P5 therefore states
this as a limit. What bounds it is the rule that a replica needs a reading from the last two cycles.
