# Separate machines

Until this, every run had shared one kernel. These used rented 4-core VMs joined by tunnels that run on the same cores,
so the network is slower than a plant's, and speeds vary between VMs and runs. No run is left out.
[bench/machines](../bench/machines/README.md) has the commands. **P1, P2 and P3 held in every run in the tables, and no
saved setpoint was lost.** P4 holds there at 15 ms and not at 10; [the stall detectors](#what-the-stall-detectors-saw)
show why. That was before ride-through and deputies, which [have runs of their own](#with-ride-through-and-deputies).

The seven faults of one host are a kill, a pause, a partition, one in each direction alone, and two power cuts, for 3 or
4 s each. A power cut kills the programs and drops every write that was not synced. A blackout does that to every host
and plant, and they come back up to a second apart. Cycles spent in a stop count as missed.

## 400 turbines on 40 hosts

Eight plant machines, two gateways, 200 setpoints a second (Zipf 1.1), one watcher; commit 4a38309. The round trip was
1.5 ms at the median and 2.2 ms at p99. A slot is a tenth of the cycle, the clock bound two slots and the stated delay
0.6 of one. The verifier takes those, but at 10 ms this network does not keep that delay, and a bound of 2 ms is eight
times the default.

| Cycle | Faults | Missed per million | Worst gap | Stops | Setpoints saved; refused | Answered, p99 |
|---|---|---|---|---|---|---|
| 10 ms, bare skeleton | none, 15 s | 1,458 | 3 | | | |
| 10 ms | none, 15 s | 622 | 3 | 0 | 3,058; 0 | 27 ms |
| 10 ms | 7 of one host, 60 s | 228 | 54 | 3 | 12,067; 0 | 27 ms |
| 10 ms | 5 blackouts, 62 s | | | 348 | 9,401; 187 | 31 ms |
| 15 ms | 7 of one host, 60 s | 66 | 2 | 0 | 11,983; 0 | 302 ms |
| 20 ms, bare skeleton | none, 20 s | 185 | 6 | | | |
| 20 ms | none, 20 s | 40 | 1 | 0 | 3,881; 94 | 906 ms |
| 20 ms | 7 of one host, 60 s | 58 | 2 | 0 | 11,481; 429 | 909 ms |

**P4 did not hold at 10 ms. The shortest cycle at which it held was 15 ms**, for one minute, with nothing tried in
between. That is no guarantee: the skeleton's gap of 6 at 20 ms shows that these machines can stall for longer than
either cycle allows.

The long gaps at 10 ms look like such stalls, though no stall detector ran. Thirteen gaps of 3 fell in one cycle on one
plant machine, as 50 turbines missed together. Each stop hit a unit on the faulted host just as a second of its hosts
had 11 to 30 replicas marked absent at once.

A blackout took some tenths of a second to reach every machine, so a turbine whose plant outlived its hosts stopped, and
the operators restarted it. Every unit cold-started by itself, and all 1,200 replicas were reintegrated within 2 s of
the order to start. The 2,833 other requests ended as unknown.

## 20 turbines on 4 hosts

These came first. One plant machine, two gateways, 40 or 100 setpoints a second, and a round trip of 1.0 ms (1.9 ms at
p99). The clock bound was 0.4 of a slot, near the most that the verifier then took.

| Cycle | Faults | Missed per million | Worst gap | Stops | Saved setpoints |
|---|---|---|---|---|---|
| 10 ms, bare skeleton | none, 20 s | 125 | 1 | | |
| 10 ms | none, 20 s | 925,868 | 1,987 | 92 | 162 |
| 10 ms, bound 1.2 ms (see below) | none, 20 s | 0 | 0 | 0 | 802 |
| 15 ms | 3 of one host, 30 s | 277,918 | 145 | 193 | 1,142 |
| 20 ms, bare skeleton | none, 20 s | 0 | 0 | | |
| 20 ms | none, 20 s | 0 | 0 | 0 | 798 |
| 20 ms | 7 of one host, 80 s | 88 | 2 | 0 | 3,289 |
| 20 ms | 10 blackouts, 90 s | | | 22 | 5,815 |
| 50 ms | none, 20 s | 0 | 0 | 0 | 1,624 |

## The power-cut test can fail, and at first it did not

We took the `fdatasync` out of the controller and cut the power once. All 20 units lost their setpoints, and our judge
passed the run. It looked for a cycle decided with too old a revision, but the units saw from their turbines' feedback
that setpoints were lost, and decided nothing more. The judge now also demands that they are in force at the end. It
fails that run for all 20 turbines, and still passes the others, judged again from the same records.

## The first limit was the clock bound

We expected the four hops to be the limit. But a clock is read to within half a round trip, here 0.5 ms, and the
verifier wanted two clock bounds in each slot. At 10 ms it therefore allowed no bound that this network could meet:
clocks became unsynchronized 20,283 times, and only 24 of the 60 replicas were ever admitted. At 15 ms the bound is
0.6 ms, which was too near.

With the verifier's slot rule switched off and a bound of 1.2 ms, the same code missed none of 39,800 cycles of 10 ms.
Slots are windows, so a late hop borrows from the next. So the verifier now charges the two bounds once, to the first
takeover, and the 400 turbines ran under that rule. The plant's fan-out was no limit: 50 turbines took a sixth of a
core, apart from the tunnels.

## Also learned

- A unit remembers 56 requests for up to 80 cycles, so a slower cycle takes fewer a second. At 50 ms the busiest turbine
  was sent 32 a second, and refused 343 of 634 as expired. The same limit would explain the waits and refusals at 15 and
  20 ms above, where it is sent about 40 a second.
- `tidal check` at first took the 376 ms between the machines' boots for clock skew, and broke P5 and P7. Aligning
  records by array time would have the clocks judge themselves, so it now goes by cycle alone.

## Ten milliseconds, tried again

40 turbines on 4 hosts, one plant, one gateway, 40 setpoints a second; the code of `1eb2dae` and half an hour more.

| Faults | Missed per million | Worst gap | Stops | Setpoints saved; refused | Answered, p99 |
|---|---|---|---|---|---|
| bare skeleton, none, 15 s | 1,183 | 2 | | | |
| 5 of one host, 65 s | 5,593 | 125 | 16 | 2,564; 0 | 46 ms |
| then a blackout, 24 s | | | 40 | 774; 17 | 42 ms |

`tidal check` passed the merged records of both, with the replay, and no saved setpoint was lost. **P4 again did not
hold.** All 16 stops fell in one half second while a host was dead, in which surviving replicas decided nothing for up
to 120 ms. No stall detector ran, so we cannot say what held them up. We guessed at stalls, and that the hops did not
matter. The first guess was two thirds of the truth, and the second was wrong.

## What the stall detectors saw

From here on every machine ran a stall detector (then `witness.py`), and `explain.py` laid its records beside each gap
over two and each stop. All runs have 40 turbines on 4 hosts, one plant, one gateway and 40 setpoints a second. The
round trip was about 1.5 ms. "Stolen" is how many of its four cores the worst machine lost to its hypervisor, on average
over the run.

At 10 ms, with each host in turn dead for 5 s of every 7, on `82150ef`:

| Run | Stolen | Missed per million | Stops | Gaps over two | Attributed to: a core withheld | an ordinary process waiting | a slow link | an unsynchronized clock |
|---|---|---|---|---|---|---|---|---|
| 58 s | 0.09 | 704 | 0 | 0 | | | | |
| 30 s, a core kept free | 0.20 | 2,031 | 4 | 4 | 1 | 0 | 3 | 0 |
| 30 s | 0.57 | 9,061 | 15 | 17 | 12 | 0 | 2 | 3 |
| 30 s | 0.83 | 51,306 | 80 | 83 | 34 | 2 | 15 | 32 |
| 30 s, a core kept free | 0.86 | 35,917 | 51 | 54 | 19 | 2 | 16 | 17 |

All 158 gaps came while one of the unit's hosts was dead, and the stall detectors saw something at each. The same test
finds something in at most 15% of moments drawn at random from these runs.

- **The limit is stolen time.** For minutes on end one VM or another lost up to half its cores, mostly in pieces of
  under 10 ms. Its tunnel runs on those cores, so its round trips grew to 7 ms at the median and 28 at p99. That is a
  failed host. A unit mostly tolerates it until another of its hosts is killed. Our own load may cause the steal: idle,
  no machine lost over 0.03.
- **We do not starve the tunnel.** Everything together kept at most 1.5 of the four cores busy. With the array confined
  to three, the tunnel waited for a core just as long (0.18 s a second in both of the last two runs), and turbines still
  stopped.
- **Not the disk, nor the plant.** No sync is on a cycle's path, and the plant's machine lost at most 0.08. So we did
  not spread the plant.
- **A third were unsynchronized clocks, and that was partly our bug.** Clocks
  [acted on one reading many times](time.md#a-reading-acted-on-twice) when round trips varied, and swung by
  milliseconds.
- **Many takeovers are needless**, 2,845 in the first run, since a proposal that is slightly late causes a Prepare. We
  let a leader that has proposed wait two slots before it promises. That saved no stops, here or in the simulator, and
  was dropped. Never promising missed ten times as many cycles under simulated loss.

We compared the two changes in turns, three runs each. Throughout, one host lost 1.9 cores, which no design here
survives:

| | Clocks on one machine apart, median, µs | Became unsynchronized | Gaps attributed to that | Stops |
|---|---|---|---|---|
| as before | 2,011; 1,371; 1,449 | 3,000; 2,659; 2,358 | 83; 73; 66 | 257; 278; 300 |
| steering fixed | 693; 531; 395 | 1,780; 985; 717 | 35; 47; 30 | 316; 319; 320 |
| and the leader waits | 571; 756; 397 | 1,149; 1,191; 1,019 | 34; 36; 43 | 330; 326; 345 |

So the clocks are better, but on such a host no fewer turbines stop. At 9 of these 2,800 gaps the stall detectors saw
nothing.

## Three hops against four

[All three computing at once](who-computes-first.md) (`847522f`) took turns with its parent, at 10 ms, for 30 s each.
Both have the old steering.

| No faults | Stolen | Missed per million | Stops | Command arrives: median, ms | p99 | Setpoint saved, p99, ms |
|---|---|---|---|---|---|---|
| four hops | 0.18; 1.94; 1.01 | 0; 1,364; 117 | 0; 1; 0 | 3.8; 3.7; 3.6 | 5.3; 5.6; 5.1 | 26; 25; 25 |
| three hops | 0.15; 1.90; 0.60 | 167; 192; 8 | 0; 0; 0 | 2.8; 2.6; 2.7 | 4.3; 4.6; 3.8 | 35; 35; 35 |
| bare skeleton | 1.22; 1.79; 0.13 | 106,775; 143,583; 283 | | | | |

The skeleton has no takeover to get round a slow host. An earlier 20 s of it, with 0.06 stolen, missed 38 per million.
Then each host died in turn, in nine pairs of runs on two sets of machines. They are sorted here by stolen time:

| Four hops: stolen | Missed per million | Stops | Three hops: stolen | Missed per million | Stops |
|---|---|---|---|---|---|
| 0.37 | 2,709 | 4 | 0.20 | 109 | 0 |
| 0.19 | 1,640 | 3 | 0.45 | 452 | 0 |
| 0.47 | 2,224 | 1 | 0.36 | 134 | 0 |
| 0.40 | 34,617 | 49 | 0.49 | 644 | 0 |
| 0.48 | 13,836 | 12 | 0.49 | 1,227 | 1 |
| 0.62 | 42,472 | 72 | 0.64 | 97,097 | 119 |
| 0.94 | 155,470 | 164 | 1.50 | 180,154 | 231 |
| 1.68 | 236,266 | 296 | 1.94 | 283,958 | 284 |
| 1.93 | 279,097 | 309 | 1.77 | 214,746 | 273 |

**The hop matters.** With under half a core stolen, three hops kept P4 in four runs of five and four hops in none: 1
stop against 69. Beyond that both fail alike. We keep four hops, since the other design would not make 10 ms dependable
here either, costs every setpoint a cycle, and has no Spin model. For a slow network between machines that are its own,
a site should look at it again.

## The shortest cycle

Commit `8123a0f`, with the steering fixed, on two sets of machines at once, for 55 s at each cycle. One host at a time
was killed, paused, cut off, cut off one way, and lost its power, for 4 s each. `tidal check` and the outside judge
(then `judge.py`) passed all eight runs, and all 17,620 setpoints were saved.

| Cycle | Stolen | Missed per million | Worst gap | Stops | Answered, p99, ms |
|---|---|---|---|---|---|
| 10 ms | 1.11; 0.91 | 104,357; 11,620 | 124; 120 | 245; 40 | 88; 49 |
| **15 ms** | 0.23; 0.14 | 942; 0 | 2; 0 | 0; 0 | 58; 45 |
| 20 ms | 0.07; 0.28 | 18; 0 | 1; 0 | 0; 0 | 55; 55 |
| 30 ms | 0.10; 0.28 | 0; 0 | 0; 0 | 0; 0 | 67; 66 |

**P4 held at 15 ms on both sets, and at 10 ms on neither.** Of the 325 gaps at 10 ms, 137 were attributed to a withheld
core, 146 to a slow link, 29 to an ordinary process waiting and 13 to an unsynchronized clock. On the second set the
starved machine was the plant's. The longer cycles also met less stolen time, so they have not shown that they would
tolerate as much. We tried nothing between 10 and 15.

## Once more, on `8bcf439`

The same array and load at 15 ms, on one set of machines, with a round trip of 1.5 to 2.3 ms. These were the only two
runs.

| Faults | Stolen | Missed per million | Worst gap | Stops | Setpoints saved; refused; unknown | Answered, p99, ms |
|---|---|---|---|---|---|---|
| the same 5 of one host, 60 s | 0.13 | 44 | 1 | 0 | 2,504; 0; 0 | 62 |
| 6 blackouts of 3 s, 85 s | 0.42 | | | 40 | 2,531; 0; 926 | 185 |

`tidal check` and the outside judge passed both, and P4 held in the first. After each blackout the operators saw all 120
replicas reintegrated within a second of the order to start. The first and the last blackout each left 20 turbines
stopped, until the operators restarted them. The records hold the first 20 stops, as the power was going, and so both
judges count 20. The others are only in the operators' log: presumably they too came as the power went, and their
records died with the plant, while their latches had been saved.

## With ride-through and deputies

The cycle was 10 ms and the round trip about 2 ms, and one host was dead for 60 s. "Before" is `8ea6546`, and the new
design is `55e3151`. The three took turns, three times each. Operators restarted stopped turbines, so a run can have
more latched stops than turbines. The skeleton ran with every host alive.

| Turbines | | Unserved per million | Latched stops | CPU withheld, s |
|---|---|---|---|---|
| 40 | before | 680; 459; 2,322 | 0; 0; 10 | 23; 21; 64 |
| | horizon 0 | 384; 535; 2,157 | 0; 0; 0 | 29; 18; 67 |
| | horizon 3 | 8; 622; 4,938 | 0; 0; 0 | 22; 40; 78 |
| | bare skeleton, 25 s | 660 | | 21 |
| 400, on 40 hosts | before | 57,408; 142,412; 65,118 | 960; 2,786; 1,353 | 987; 1,162; 932 |
| | horizon 0 | 18,832; 108,443; 31,793 | 56; 609; 73 | 1,048; 1,238; 970 |
| | horizon 3 | 30,409; 64,246; 23,939 | 242; 362; 117 | 1,141; 1,179; 1,020 |
| | bare skeleton, about 41 s | 56,137 | | 766 |

At 40 turbines, horizon 0 released 0, 12 and 16 stops. Horizon 3 released 0, 2 and 36, and its deputies gave 96, 448 and
1,971 commands.

An exploratory set at 40 came first, with an older build and checker. Its unserved cycles per million were 8,799, 75,401
and 31,821 before; 4,197, 3,809 and 3,640 at horizon 0; and 29,892, 9,689 and 4,575 at horizon 3.

- **No latched stop: met at 40, and missed at 400.** There the new design latched 56 to 609, against 960 to 2,786.
- **A tenth of the unserved cycles at horizon 3: missed at both.** At 400 it left a little under half. At 40 it left
  more than before in two runs of three, in both of which more CPU was withheld. These runs do not show that horizon 3
  is better than horizon 0.
- At 400 the skeleton, with no fault at all, missed about as many cycles as the new design did with a host dead.

`tidal check` found no broken promise in any run. The outside judge flagged "no setpoints in force at the end" twice: in
a new run at horizon 3, and in a "before" run at 400. A unit was not deciding at the end, and we did not look further.
