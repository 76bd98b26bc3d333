# Measuring against a floor and against etcd

## The floor must be measured on the machine at hand

Controllers took about 10 cores at 400 turbines, against 2 to 2.7 for a bare skeleton measured earlier on another
machine. That could have been our code or the machine, so we rebuilt the skeleton from Tidal's own core plan and
sockets. Here it took 3.85 cores, and missed 879 cycles per million with a worst gap of 3 (one run of 6 s). So part was
the machine, and CPU is reported as a ratio to a skeleton run just before.

## Tuning etcd

We expected a heartbeat of 2 ms and an election timeout of 10 ms to be as tight as stays stable. The shortest that etcd
accepts, 1 and 5, held as well, and real-time priority helped again. One loop; 4 s without faults, in which none missed
a cycle or held an election; then 8 faults of each kind; seven groups side by side on an otherwise idle machine:

| Heartbeat, election | Missed per kill | per pause | Cores |
|---|---|---|---|
| 2, 10 ms | 1.13 | 0.75 | 1.3 |
| 1, 7 ms | 1.38 | 0.50 | 1.8 |
| 1, 5 ms | 0.63 | 0.50 | 1.8 |
| **1, 5 ms, real-time priority** | 0.25 | 0.25 | 2.3 |

The samples are small, and served only to choose. With 400 loops packed in one value it missed 0.33 per kill and 0.67
per pause (6 of each) on 2.5 cores. So one etcd group is a cheap way to commit 400 values a cycle; what it does not give
is a failover without a miss, or loops that fail independently.

Compacting every second cost one cycle in 300 and two elections at 400 loops, against none without. We leave it off,
which no plant could. At 4,000 loops, with compaction, etcd missed 1% of steady-state cycles and 5 per kill, and held
715 MiB after 3 s; without, the run outlasted its 14 s limit.

## The client

The first client used gRPC's futures, and took 1.0 ms to get a write out (on a busy machine). It now makes blocking
calls from a pool, and begins one 0.2 to 0.3 ms into the cycle. A call that commits nothing takes 0.3 to 0.9 ms there
and back, etcd's share included; a commit takes 1.6 ms or more. A perfect client could thus save about a tenth of a
cycle, and perhaps a tenth of a miss per fault.

## Earlier figures

Unless they say otherwise, all are of 400 turbines under operator load on a quiet 32-core EPYC VM, as the median (worst)
of three runs.

### The drills on `07c2020`, beside the [baseline](baseline.md)

**All 18 runs kept every promise and expectation, and none needed a machine stall as an excuse.** The baseline passed 12
of its 15. Its steady-state runs were cut to 20 s with `--duration`.

| Scenario | | Baseline | `07c2020` |
|---|---|---|---|
| `calm`, 60 s | missed per million | 0 (8.7) | 0 (0) |
| | skew in a unit, p99.9, µs | 35 (36) | 36 (36) |
| | skew in the array, p99.9, µs | 674 (675) | 352 (355) |
| | setpoint saved; in effect, p99, ms | 23 (23); 43 (43) | 23 (23); 43 (43) |
| | controller cores | 9.9 (10.5) | 9.4 (9.8) |
| | PSS of a controller, KiB | 262 (262) | 225 (225) |
| `leaders-killed`: all 400 at once | missed per leader fault | 0.205 (0.21) | 0 (0) |
| | worst gap; stops | 1 (476); 0 (45) | 0 (0); 0 (0) |
| | setpoint saved, p99, ms | 67 (68) | 51 (72) |
| `host-stall`: 50 ms, 20 times | missed per million | 1,021 (2,782) | 0 (1.0) |
| | worst gap; stops | 3 (3); 9 (45) | 0 (1); 0 (0) |
| | setpoint saved, p99, ms | 27 (28) | 23 (52) |
| `host-restart` | cycles missed in the array | 2 (5) | 0 (0) |
| | reintegrated, p99, ms | 59 (60) | 60 (62) |
| `two-hosts-killed` | stops; cycles to stop | 2 (2); 3 (3) | 2 (2); 3 (3) |
| `pause-before-send` | late commands rejected, of 10 | not run | 10 in each run |
| | cycles missed | not run | 0 (0) |

In every run of `two-hosts-killed`, the turbines that stopped were 12 and 146, the two that `tidal plan` puts on both
hosts, and all 400 ran at the end.

The five drills ran three more times on `84f6714`, after the last changes to the clock and the turbine. All 15 passed.
`calm` missed 1.7, 0 and 0 per million, with 27 µs of skew in a unit. Killed leaders, the host stall and the host
restart missed no cycle; with all leaders killed, skew in a unit was 41 µs.

An earlier comparison on such a machine, of the baseline with `3195cde`, agrees: 5.0, 7.1 and 0 missed per million in
steady state, and 0.207, 0.210 and 0.188 per killed leader, against 0 in all six runs.

### `make bench` on `13085ec`

No leader fault cost a cycle. One run of the ten host failures missed 17 cycles per million, with a gap of 2, and one
saved setpoints in 28 ms (p99). Steady-state skew was 41 (41) µs in a unit and 353 (355) in the array. With all leaders
killed it was 68 (68) and 849 (881); with two hosts killed, 46 (46) and 595 (597). The last turbine was curtailed in 67
(70) ms. The stall detector saw 144 (181) stalls in that drill, and at most 5 in any other. They cost no cycle, but were
probably of our own making.

### `428eb44` and `fabfc49` in turn

`428eb44` had no console, accounts, history or maintenance. Each of these runs kept every promise, no turbine stopped,
and two cycles were missed in all.

| | `428eb44` | `fabfc49` |
|---|---|---|
| Missed per leader kill, and per pause | 0 (0) | 0 (0) |
| A host reintegrated; 400 replicas at once, p99, ms | 61 (62); 189 (193) | 67 (68); 409 (410) |
| Skew in the array, p99.9, µs: steady state; all leaders killed | 348 (349); 886 (911) | 221 (223); [2,790 (2,828)](time.md) |
| Setpoint saved, p99, ms: steady state; as hosts die; through 2,400 kills | 23 (23); 23 (23); 98 (105) | 17 (17); 17 (18); 28 (30) |
| Curtailment at the last turbine, ms | 65 (66) | 99 (103) |
| Cores of the controllers; over the skeleton's | 9.2 (9.4); 1.75 (1.75) | 7.7 (8.2); 2.15 (2.24) |
| Age of what 40 watchers see; 400, p99, ms | | 141 (147); 178 (179) |

Restarts are slower because they are [spaced out](acknowledgement.md), and curtailments probably because all turbines
wait for [one start cycle](orders.md). With 400 watchers no cycle was missed, and at most 0.007 datagrams were added to
a turbine-cycle.

Ten minutes of steady state on `2d2085c` missed 52.8 per million while the VM's cores waited 1,006 s for their host, and
0.7 while they waited 180 s.

On `1eb2dae`, 700 turbines passed one of three short drills with the soak's faults, 800 passed none of three without
faults, and 900 and 1,000 none of six. With a trial of [shared ticks](cpu.md#round-2-shared-ticks), `b06802e` had missed
nothing in three steady-state drills each at 600 and 700.

### Three rounds and every drill on `9f3ec23`

The host grew busier from round to round.

| | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| The VM's cores waited for their host, s | 76 | 442 | 1,107 |
| Missed per leader kill; per pause | 0; 0 | 0; 0 | 0.36; 1.2 |
| Missed per million in ten seconds of steady state; by the skeleton | 0; 0 | 49,890; 80,910 | 946; 15 |
| … with 400 watchers | 1,009 | 0 | 54 |
| … at 600 turbines; by the skeleton | 0; 0 | 55,380; 263 | 18,030; 255 |
| A host reintegrated, p99, ms | 63 | 60 | 218 |
| Setpoint saved, p99, ms: steady state; as hosts die; through the kills | 17; 41; 30 | 146; 20; 27 | 35; 186; 91 |
| Setpoint in effect, p99, ms: steady state; as hosts die | 44; 50 | 88; 45 | 51; 142 |
| Cores of the controllers; over the skeleton's | 7.9; 1.79 | 11.1; 2.19 | 8.2; 2.15 |
| Spread of CPU per turbine from 40 to 600 | 26% | 43% | 29% |

Three of the 30 drills **broke P4**: two at 600 turbines, which stopped 540 and 135, and one with 400 watchers, which
stopped one and was never traced. Stalls stopped from 5 to 310 turbines in seven more. The baseline broke P4 in 8 of
its 15. etcd missed at most 3,000 steady-state cycles per million.

Ten minutes of steady state missed 6.6 per million, with a gap of 2. On another VM, whose cores waited about 1 s a
minute, all 24 scenarios of faults ran once, and kept every promise and expectation with no stall as an excuse. Killing
all 400 leaders cost no cycle, with 32 µs of skew in a unit and 309 in the array.

### Watchers seemed to add datagrams

On `4b80b17`, runs of 20 s counted 12.83, 12.87 and 12.87 datagrams per turbine-cycle with no watcher, 12.91, 12.90 and
12.92 with 40, and 12.91, 12.92 and 12.87 with 400, which missed the limit of 0.01 more. The count included the end of
the cold start. Without that, nine runs lie between 12.82 and 12.83. Ages in the earlier runs were 147 (149) ms with 40
watchers and 199 (201) with 400.

### On a noisier machine

A second 32-core VM (Intel) stalls some core for 2 ms or more about 40 times a second, and about once a minute stalls
all of them for 30 to 120 ms. Seventeen of the scenarios ran there once each, at 400 turbines, on `311a055`. Thirteen
passed. Three kept every promise but missed their own `[expect]`, each after a stall of over 60 ms; in `zone-lost`,
where units had no replica to spare, that stopped 49 turbines. One, `flipped-bits`, broke P4 with four gaps of three
cycles: a plant core ran slowly without stalling. The plant's threads have had backup threads since. Runs with no such
stall missed 5 to 730 cycles per million, where no stop was due. Nine ran again on `6ff2aff`, those four among them. All
kept every promise; `wrong-clocks` again missed its expected gap, to a stall of 65 ms.

### Earlier soaks

| | 12 minutes, 400 turbines, 32 cores, `1eb2dae` | 60 minutes, 100 turbines, 8 cores, `56a68f1` | 60 minutes, 250 turbines, 8 cores, `57fe3ee` |
|---|---|---|---|
| Verdict | passed | passed | **failed** P1, P4 and P7 |
| Missed per million; worst gap; stops | 0.1; 1; 0 | 0.6; 2; 0 | 52,413; 44,632; 15,758 |
| Leader faults; rejoins | 1,677; 7,200 | 9,974; 35,910 | 10,021; 35,898 |
| Setpoints saved; refused; unknown | 144,050; 0; 0 | 179,682; 1; 0 | 458,315; 500; 6,156 |
| PSS of a controller, first and last sample, KiB | 257.8, 258.1 | 260.9, 260.9 | 225.4, 225.4 |

The hour at 100 turbines has as many to a core as 400 on 32. It missed 0.0002 cycles per leader fault. The twelve
minutes gained 0.3 KiB a controller; we have not found where.

**The hour at 250 came first, and ran out of CPU.** A trial of 30 s had missed nothing, but that VM then slowed to half
its speed. Its six breaches of P1 [were a gateway's wrong answer](cpu.md#after-round-2-1200-do-not-fit) in the five that
we traced, and that is fixed. No saved setpoint was lost. When we
[starved such a machine on purpose](overload.md#on-real-cores), only service failed.

An hour at 400 turbines on `0e4b1f0` kept its memory at 256.7 KiB and saved all 719,295 setpoints. It missed 0.011
cycles per leader fault and 455 per million, stopped 63 turbines in stalls, and [broke P7 twice](slow-cores.md).

## The last figures before ride-through

These are of `8bcf439` unless they name another commit. Every stop then latched, and there were no deputies. No run of
these benchmarks is left out. The machines were 32-core AMD EPYC VMs that shared their hosts, and *withheld* is the
host's count of how long the VM's cores waited for real ones, in all.

### Three rounds

Three rounds of seven minutes each, on a host that was busy in bursts. A target is met only if every round met it.

    make bench BASELINE=baseline BENCH="--duration 10"

| | Target | Round 1 | Round 2 | Round 3 | |
|---|---|---|---|---|---|
| Withheld, s | | 109 | 308 | 968 | |
| Missed per leader kill, of 2,400 | 0.02 | 0.018 | 0 | 0 | met |
| … per 50 ms pause, of about 2,400 | 0.02 | 0 | 0 | 0.33 | **missed** in one |
| … in the simulator, swept over the cycle | 0 | 0 | 0 | 0 | met |
| Missed per million in ten seconds of steady state | 10 | 0 | 117,043 | 0 | **missed** in one |
| … by the bare skeleton, just before | | 0 | 185 | 58 | |
| Worst gap in them | 2 | 0 | 48 | 0 | **missed** in one |
| A dead host's replicas reintegrated, p99, ms | 300 | 61 | 62 | 60 | met |
| … when 400 restart at once | | 405 | 401 | 402 | |
| Skew in a unit, p99.9, µs | 50 | 26 | 77 | 26 | **missed** in one |
| Skew in the array, p99.9, µs | 500 | 207 | 328 | 209 | met |
| Datagrams only for time, per node and second | 100 | 30 | 30 | 30 | met |
| Setpoint saved, p99, ms: steady state | 40 | 17 | 739 | 17 | **missed** in one |
| … as ten hosts die in turn | 40 | 17 | 17 | 17 | met |
| … through the 2,400 kills | 40 | 48 | 29 | 26 | **missed** in one |
| … beside curtailments at 2 Hz | 40 | 18 | 18 | 2,317 | **missed** in one |
| Setpoint in effect, p99, ms: steady state | 60 | 44 | 314 | 44 | **missed** in one |
| … as ten hosts die in turn | 60 | 44 | 44 | 44 | met |
| Setpoints refused or unknown, as those hosts die | 0.1% | 0 | 0 | 0 | met |
| … in the round's worst drill | 0.1% | 0 | 0.5% | 30% | **missed** in two |
| Curtailment at the last turbine, at 2 Hz, ms | 250 | 104 | 105 | 926 | **missed** in one |
| Age of what 40 watchers see, p99, ms | 250 | 148 | 146 | over 2,000 | **missed** in one |
| … cores of both gateways | 1 | 0.36 | 0.40 | 0.67 | met |
| Age of what 400 watchers see, p99, ms | | 193 | 197 | over 2,000 | |
| … datagrams added to a turbine-cycle | 0.01 | 0 | 0.011 | none, as turbines stopped | **missed** in one |
| … missed per million | 10 | 0 | 1,019 | 58,321 | **missed** in two |
| Cores of the controllers | | 7.9 | 11.8 | 7.2 | |
| … over the bare skeleton's | 1.75 | 2.08 | 3.33 | 2.17 | [**missed**](cpu.md) |
| PSS of a controller, KiB | 2,048 | 255 | 257 | 255 | met |

No count of cores here includes the supervisor's [core migrator](slow-cores.md), which takes about 0.06 more.

Of the 30 drills in these rounds, 22 missed no cycle, and none broke a promise. **Six stopped turbines**, which the
checker attributed to [stalls of the machine](../docs/drills.md#the-machines-own-faults): 399 in round 2's steady state;
and in round 3, 92 in the pauses, 400 in the curtailments, 314 and 300 before the watchers, and 561 of 600.

### Ten minutes of steady state

Two runs on another VM. Both kept every promise, stopped no turbine and saved all 120,186 setpoints.

    make bench BENCH="--parts endurance --rounds 2"

| | Target | Run 1 | Run 2 | |
|---|---|---|---|---|
| Withheld, s | | 44 | 110 | |
| Missed per million; worst gap | 10; 2 | 0.5; 1 | 0; 0 | met |
| Skew in a unit; in the array, p99.9, µs | 50; 500 | 23; 208 | 23; 208 | met |
| Setpoint saved; in effect, p99, ms | 40; 60 | 17; 44 | 17; 44 | met |
| Cores of the controllers; of both gateways | | 7.3; 0.57 | 7.5; 0.58 | |

### Every drill

Each shipped scenario of faults ran once, straight after the three rounds and on their VM. **All 26 kept every promise,
but only 16 passed.**

    build/tidal drill scenarios/zone-lost.toml --out /tmp/drill

| Passed | Missed | Worst gap | Stops | Skew in a unit; in the array, p99.9, µs |
|---|---|---|---|---|
| `bad-disks`, `bad-links`, `flood`, `gateway-loss`, `pause-before-send`, `slow-core`, `slow-core-restarts`, `troubled-disks`, `zone-lost` | 0 | 0 | 0 | at most 42; 482 |
| `two-hosts-killed` | 4 | 2 | 2 | 26; 490 |
| `crash-on-acknowledgement` | 24 | 3 | 8 | 26; 202 |
| `all-hosts-paused` | 1,200 | 3 | 400 | **59**; 205 |
| `plant-paused` | 7,960 | 20 | 0 | 26; 191 |
| `plant-killed` | 58,560 | 147 | 0 | 26; 197 |
| `black-start` | 124,164 | 313 | 0 | 27; 194 |
| `sync-off` | 314 | 2 | 157 | **243; 3,373** |

Skews in bold miss the targets of 50 and 500 µs. From `two-hosts-killed` down, the scenarios take away a unit's
majority, its turbine or its common time, and so must cost cycles.

The other ten missed their own `[expect]`, which no stall excuses: `network-split` was slow to stop turbines, and the
rest should have stopped none. The checker attributed those stops to stalls. All ten
[passed on an earlier commit](#three-rounds-and-every-drill-on-9f3ec23) on a quiet host. We repeated them once, in the
comparison below. Withheld time was counted over two or three drills together, for about 50 s.

| Failed | Withheld, s | Missed | Worst gap | Stops | Skew in a unit; in the array, p99.9, µs |
|---|---|---|---|---|---|
| `wrong-clocks` | 12 | 322 | 2 | 3 | **255; 555** |
| `rolling-restart` | 12 | 4,609 | 9 | 76 | 26; 207 |
| `host-stall` | 45 | 3,356 | 10 | 103 | 25; 200 |
| `host-restart` | 45 | 21,344 | 40 | 310 | **56**; 236 |
| `cycle-wrap` | 59 | 5,181 | 9 | 51 | 25; 192 |
| `flipped-bits` | 61 | 282 | 2 | 2 | 26; 202 |
| `flapping-host` | 61 | 485 | 3 | 10 | 32; 195 |
| `leaders-killed` | 164 | 11,331 | 11 | 324 | 34; 392 |
| `partial-cuts` | 164 | 16,026 | 26 | 393 | 44; 289 |
| `network-split` | 164 | 27,693 | 36 | 480 | **72; 1,672** |

Was the host to blame, or our latest changes, above all the [moving of late replicas](slow-cores.md)? On a fresh VM the
ten ran once more, unchanged, in three batches, alternately on `9665243`, which moves none, and on `90ab207`, whose
programs are those of `8bcf439`.

| | Withheld by batch, s | Passed | Promises broken | Gaps excused by stalls | Without `network-split`: missed; worst gap; stops | `network-split`: the same |
|---|---|---|---|---|---|---|
| `9665243` | 80; 8; 22 | 10 | 0 | 0 | 185; 2; 0 | 440; 3; 196 |
| `90ab207` | 16; 14; 6 | 10 | 0 | 0 | 0; 0; 0 | 440; 3; 196 |

That points to the host, but does not undo the failures. The newer commit ran in the quieter periods, and never met a
host as busy as in eight of the failures, so this does not show whether moving replicas helps or harms there.

### Scale

The target is a cost per turbine within 20% from 40 to 1,200. It is **missed: 1,200 turbines do not start**, and from 40
to 600 CPU spread by 21, 61 and 46% in the three rounds. Datagrams were level, except where turbines stopped. The last
two rows are single tries, with under 1 s withheld.

    build/tidal drill scenarios/calm.toml --turbines 800 --hosts 80 --duration 10 --out /tmp/drill

| Turbines, steady state | Missed per million | … by the skeleton | Controller cores per 100 turbines | Datagrams per turbine-cycle |
|---|---|---|---|---|
| 40 | 0; 0; 0 | 0; 0; 0 | 1.6; 1.8; 1.8 | 12.8; 12.8; 12.8 |
| 400 | 0; 117,043; 0 | 0; 185; 58 | 2.0; 3.0; 1.8 | 12.8; 8.9; 12.8 |
| 600 | 0; 0; 90,905 | 0; 156,928; 300,677 | 1.7; 2.0; 2.6 | 12.8; 12.8; 7.8 |
| 800 | 0 | 0 | 1.9 | 12.8 |
| 1,200 | did not start | 56 | | |

With a host killed (`host-restart`), 1,200 again did not start, and **800 broke P4**: one turbine stopped needlessly, on
a quiet host. We have not traced that. The most that one machine has carried through faults in every try is
[600, on `8acefb9`](cpu.md#after-round-4-600-through-faults). In single runs of `bench/scenarios/full-machine.toml` on
later code, [one machine carried 800 and another 1,400](cpu.md#after-round-5-800-or-1400-by-the-machine).

Planning 4,000 turbines took 25 ms, which meets the target of 5 s (`make bench BENCH="--parts growth --rounds 1"`). In
the simulator they sent 12.9 datagrams per turbine-cycle, missed nothing and kept every promise. But the operators' load
grows with the array, and its busiest turbine then gets more requests than a unit can keep receipts for: setpoints were
saved in 460 ms (p99), and 12% were refused or unknown.

### Soak

An hour in which a host is paused, killed or cut off every three seconds. One run, on the
[noisier machine](#on-a-noisier-machine), since no other was to be had for so long. **It kept every promise.**

    make bench BENCH="--parts soak --rounds 1"    # --soak 720, or --turbines 100

| | Target | | |
|---|---|---|---|
| Mean PSS of the controllers that lived throughout, first and last sample, KiB | no growth | 256.6; 257.6 | **missed** |
| Missed per leader fault, of 8,376 | 0.02 | 0.0012 | met |
| Reintegrated, p99 of 35,910 restarts, ms | 300 | 60 | met |
| Setpoints saved; refused; unknown | | 719,324; 0; 0 | met |
| Setpoint saved; in effect, p99, ms | 40; 60 | 18; 44 | met |
| Skew in a unit; in the array, p99.9, µs | 50; 500 | 24; 234 | met |
| Missed per million; worst gap; stops | | 602; 10; 92 | |

The plant itself was late for 76,453 of the 86,676 missed cycles, and a stall of the machine excused every stop and long
gap. Memory rose steadily, by a quarter of a page for each controller. We have not traced that, and the
[soak before](#earlier-soaks) showed none. That one broke P7 twice, when replicas could not yet
[leave a bad core](slow-cores.md).

### Beside the floor and etcd

The **median (worst)** of the same three rounds, in which all took turns with [the first complete version](baseline.md).
So they met different stalls. [bench/README.md](../bench/README.md) says how etcd is tuned; it had 20 faults of each
kind in a run, so its figures are coarse.

| | Missed per kill | per pause | per million, steady state | Cores | PSS in all, MiB |
|---|---|---|---|---|---|
| Skeleton, no failover | | | 58 (185) | 3.5 (3.8) | |
| Baseline | 0.21 (0.28) | 0.51 (0.52) | 0 (0) | 9.6 (11.0) | 307 |
| **Tidal** | 0 (0.018) | 0 (0.33) | 0 (117,043) | 7.9 (11.8), and 0.06 for its core migrator | 299 |
| etcd, 1 loop | 0.15 (0.15) | 0.05 (0.15) | 0 (0) | 2.0 (2.0) | 100 |
| etcd, 100 loops, a key each | 0.25 (0.35) | 0.20 (0.20) | 0 (1,000) | 2.1 (2.2) | 195 |
| etcd, 400 loops in one value | 0.10 (0.20) | 0.20 (0.20) | 0 (7,000) | 1.9 (2.0) | 265 |
| etcd, 1,200 loops in one value | 0.10 (0.20) | 0.15 (0.20) | 0 (0) | 2.0 (2.0) | 598 |

One etcd group commits 400 values a cycle on a quarter of our CPU, carries 1,200 where we cannot, and **its worst
steady-state run was far better than ours**. It runs no control law, misses cycles on failover, and all its loops fail
together.

The baseline broke P4 in 6 of its 21 drills, all three at 600 turbines among them, and P7 in one of those. It stopped
all 400 turbines in each run of pauses, which its own drill harness [probably caused](baseline.md).

### Upgrades and replacement

    bench/maintenance/rehearse.py OLD NEW    # as built by CXX=clang++ make, and by make

This runs 400 turbines on 40 hosts, each its own `tidal host`, under the operators' load. **None of the three runs on
`b07f050` passed.** Their host was busy. A run usually takes about 200 s, and we ended two at a limit of 240 s, so we do
not know how far they got or what they missed.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Withheld, s | 1,220 | 147 | 670 |
| Outcome | No verdict in 240 s | **Failed** in 63 s | No verdict in 240 s |
| Turbine-cycles missed, for any reason | | 28,215 of 1,484,000 | |
| Of those, while one of the turbine's hosts was worked on | | **2,740** | |
| Of all those missed, with no stall detected | | 0 | |
| Stops | | **93** | |
| Promises broken | | 0 | |
| Setpoints saved; lost | | 7,299; 0 | |

In run 2, `tidal upgrade` halted for a stopped turbine and was resumed. It then refused to stop host 26, because no
other replica of turbine 187 was steady enough to lead. The rollback and the replacement were not reached.

One run of the same programs on the development VM went through every step, lost none of 23,121 saved setpoints and
broke no promise. **It failed too**: 2,451 cycles were missed, 286 of them during work on the turbine's own hosts, and 2
turbines stopped. A stall was detected at every one.

Earlier runs:

- All three on `9bbc570` passed, with 11 to 42 s withheld: upgrades and rollbacks took 46 to 51 s and a replacement
  1.2 s; 1 turbine-cycle of 12 million was missed, not during work on its hosts; no turbine stopped and no saved
  setpoint was lost.
- A unit has no redundancy while its host restarts, so one bad core can then cost it a cycle. Of three runs before
  replicas could [leave such a core](maintenance.md#cycles-missed-in-the-rehearsal), two missed nothing and one failed
  with 3 cycles missed. We did not find what held those up.
- One run of `448b6c2` on the development VM failed. It missed 4,901 cycles and stopped 3 turbines; 208 of the cycles
  fell during work on the turbine's own hosts, all as several cores stalled together. The lead returned to its preferred
  leaders, and it lost no setpoint.
- Before leaders were [excused for being late once](preferred-leader.md), only 3 runs of 12 passed.

## Format 12: was there a regression?

On one busy VM, a dead server had cost a later build 14 times the cycles that it cost `7e675af0` ([scale](scale.md)). We ran
`bench/scenarios/one-server-dead.toml` for 20 s, seven times each in turn, with seeds from 7101. All 14 started within 0.6 s, and none latched.

| | `7e675af0` | `c004ab65` |
|---|---|---|
| Withheld, s | 6.4; 3.3; 0.4; 0.2; 0.3; 0.1; 0.2 | 6.0; 1.3; 0.4; 0.2; 0.2; 0.2; 0.1 |
| Unserved per million | 4,781, and then 0 six times | 86, and then 0 six times |
| Stops | 120 in the first, which broke P4 | none |
| Controller cores | 9.0; 8.7; 8.5; 8.2; 8.5; 7.9; 8.0 | 9.1; 8.6; 8.5; 8.9; 8.4; 8.4; 8.0 |
| Gateway cores | 1.6 to 1.8 | 0.8 to 0.9 |

So there was none with a server dead. **We did not compare them as it returns.** There the earlier build had missed nothing in three
runs on another VM, and `3af5e1e7` [broke P4 and P7 in two of three](earlier-figures.md#larger-arrays-and-shorter-cycles), with seeds 8201 and 8203.
Nor have we traced a skew of 66 to 69 µs in four of its twelve drills of 400 turbines without faults.

`make bench` itself had decayed while we ran drills by hand. It crashed after its first part, ran the scenarios for 1,000 turbines
and for short cycles with 400, and lacked Chromium. No published figure of format 12 came from it before that was mended.

etcd alone, three runs with 10 faults of each kind, and at most 0.2 s withheld:

| Loops | Missed per kill | per pause | Cores |
|---|---|---|---|
| 1 | 0; 0.3; 0 | 0.1; 0.2; 0.1 | 2.0 |
| 100, a key each | 0.4; 0.2; 0.2 | 0.5; 0.3; 0.3 | 2.1 to 2.2 |
| 400 in one value | 0.1; 0.1; 0.3 | 0; 0.1; 0 | 1.9 to 2.0 |

## Format 12 on busy machines

"Now" is `89e11805` here, in turn with `793f886a`, on 32-core VMs whose hosts were often busy. Each cell has three runs.

### 400 turbines without faults

    build/tidal drill scenarios/calm.toml --for 10s --hosts 3 --out /tmp/drill
    build/tidal-skeleton --turbines 400 --hosts 3 --duration 3

For stations, add `turbines_per_station = 50` to the scenario's `array`. [The skeleton](../bench/README.md#the-skeleton) only passes
frames. It ran just before each of the present build's drills, and missed no cycle. In nine runs on another busy VM it missed 0 to 6,025 per million.

| | `793f886a` | Now | Now, in stations | Target |
|---|---|---|---|---|
| **On 3 hosts:** withheld, s | 33; 39; 34 | 0.7; 0.2; 7.2 | 0.1; 0.2; 1.6 | |
| Unserved per million | 18,511; 2,071; 19,960 | 2; 0; 322 | 0; 0; 7 | |
| Promises broken | P4 in each | P4 in the third | none | none: **missed** |
| Controller cores | 18.5; 13.6; 17.3 | 7.1; 6.5; 9.1 | 4.9; 5.5; 7.2 | 0.65 of before, and half in stations: **not shown** |
| … of the skeleton | | 4.2; 3.4; 4.8 | 2.7; 3.1; 3.5 | |
| Plant cores | 2.4; 2.1; 2.3 | 2.2; 2.1; 2.7 | 0.7; 0.8; 1.1 | |
| Gateway cores | 1.5; 1.3; 1.4 | 0.9; 0.8; 1.2 | 0.7; 0.8; 0.9 | 0.3: **missed** |
| Datagrams per turbine-cycle | 14.5; 12.5; 13.7 | 7.1 in each | 1.8 in each | |
| Wakes per turbine-cycle | | 3.0 in each | 3.0 in each | 3 |
| PSS of a controller, KiB | 313; 312; 313 | 295; 292; 296 | 293; 292; 294 | 280: **missed** |
| Setpoint in effect, p99, ms | 103; 78; 122 | 27; 26; 167 | 24; 25; 32 | 30: **missed** |
| Setpoint saved, p99, ms | 294; 88; 762 | 42; 40; 197 | 38; 40; 49 | 40: **missed** |
| Skew in a unit, p99.9, µs | 15; 14; 15 | 17; 15; 15 | 21; 22; 22 | as before: **missed** |
| **On 40 hosts:** withheld, s | 29; 1.0; 20 | 12; 2.9; 42 | | |
| Unserved per million | 23,574; 0; 3,383 | 2; 0; 7,755 | | |
| Promises broken | P4 in the first and third | P4 in the third | | none: **missed** |
| Controller cores | 17.1; 8.8; 13.4 | 11.2; 10.3; 12.7 | | no more than before: **missed** in the quiet pair |
| … of the skeleton | | 6.2; 6.3; 7.1 | | |

On 3 hosts, far more was withheld from `793f886a`, so the table overstates the gain. On a quiet machine it takes 7.2 to 8.0 cores there.

### 400 turbines as hosts die

    build/tidal drill bench/scenarios/host-failures.toml --out /tmp/drill

One of 40 hosts is killed every 1.5 s, and returns after 1 s.

| | `793f886a` | Now | Target |
|---|---|---|---|
| Withheld, s | 42; 0.7; 41 | 15; 4.4; 37 | |
| Unserved per million | 33,470; 2; 3,645 | 6; 5; 1,499 | 0: **missed** |
| Promises broken | P4, P7; none; P4, P7 | P7; none; P4, P7 | none: **missed** |
| Latched stops | 1; 0; 0 | 0; 0; 0 | 0 |
| Cycles missed for each leader killed | 0.73; 0; 0.08 | 0; 0; 0.34 | 0: **missed** |
| Reintegrated, p99, ms | 1,035; 67; 141 | 118; 103; 162 | 100: **missed** |

### Larger arrays

    build/tidal drill bench/scenarios/one-server-dead.toml --for 30s --out /tmp/drill

For the other rows, name that scenario, change its `array` and leave out `--for`. The target at 1,000 turbines is 10 unserved per
million, with no stop and no gap over two cycles. **It is missed,** and so are those at 2,000. A dash is a drill that did not start:
after 30 s, some turbine had no command on record.

| Scenario | Turbines | Unserved per million | Longest gap | Stops | … latched | Broken | Withheld, s |
|---|---|---|---|---|---|---|---|
| `one-server-dead`, for 30 s | 1,000 in stations | 900; 2,423; – | 36; 35; – | 174; 513; – | 0; 0; – | P4; P4; – | 0.2; 0.5; – |
| `one-server-dead` | 1,000, one run | 15,721 | 636 | 747 | 10 | P4 | 0.3 |
| | 700 in stations | 0; 0; 0 | 0 | 0 | 0 | none | 0.1; 0.1; 0.1 |
| | 700 | 0; 0; 0 | 0 | 0 | 0 | none | 0.7; 0.1; 0.2 |
| `server-returns` | 1,000 in stations | –; –; – | | | | | |
| `six-servers` | 1,000 in stations | 15; 0; 1,099 | 2; 0; 1,055 | 0; 0; 18 | 0; 0; 1 | P7; none; P4, P7 | 0.8; 0.2; 3.2 |

In `six-servers`, an empty host's 500 replicas were back after 818; 636; 714 ms (p99). The target of 500 ms is **missed**.

### Short cycles, and an order for the whole farm

    build/tidal drill bench/scenarios/cycle-of-4-ms.toml --out /tmp/drill

| Scenario | Unserved per million | Withheld, s | Result | Target |
|---|---|---|---|---|
| `cycle-of-4-ms`: 160 turbines, each leader killed twice | 0; 0; 0 | 0.7; 0.4; 0.1 | no stop | no stop |
| `cycle-of-2-ms`: 40 turbines, likewise | 10; 0; 0 | 1.3; 0.3; 0.2 | no stop | no stop |
| `scenarios/dispatch.toml`: a power limit for 400 turbines | 2; 0; 0 | 7.4; 0.2; 0.2 | at the last actuator within 38; 43; 41 ms | 50 |
| `dispatch-gateway-dies`: its gateway dies or hangs | 0; 0; 0 | 1.7; 0.2; 0.2 | 63; 63; 61 ms | 50: **missed** |
