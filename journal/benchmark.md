# Measuring against a floor and against etcd

## The floor must be measured on the machine at hand

Controllers took about 10 cores at 400 turbines, against 2 to 2.7 for a bare skeleton measured
earlier on another machine. That could have been our code or the machine, so we rebuilt the skeleton
from Tidal's own core plan and sockets. Here it took 3.85 cores, and missed 879 cycles per million
with a worst gap of 3 (one run of 6 s). So part was the machine, and CPU is reported as a ratio to a
skeleton run just before.

## Tuning etcd

We expected a heartbeat of 2 ms and an election timeout of 10 ms to be as tight as stays stable.
The shortest that etcd accepts, 1 and 5, held as well, and real-time priority helped again. One
loop; 4 s calm, in which none missed a cycle or held an election; then 8 faults of each kind; seven
groups side by side on an otherwise idle machine:

| Heartbeat, election | Missed per kill | per pause | Cores |
|---|---|---|---|
| 2, 10 ms | 1.13 | 0.75 | 1.3 |
| 1, 7 ms | 1.38 | 0.50 | 1.8 |
| 1, 5 ms | 0.63 | 0.50 | 1.8 |
| **1, 5 ms, real-time priority** | 0.25 | 0.25 | 2.3 |

The samples are small, and served only to choose. With 400 loops packed in one value it missed 0.33
per kill and 0.67 per pause (6 of each) on 2.5 cores. So one etcd group is a cheap way to commit 400
values a cycle; what it does not give is a failover without a miss, or loops that fail apart.

Compacting every second cost one cycle in 300 and two elections at 400 loops, against none without.
We leave it off, which no plant could. At 4,000 loops, with compaction, etcd missed 1% of calm
cycles and 5 per kill, and held 715 MiB after 3 s; without, the run outlasted its 14 s limit.

## The client

The first client used gRPC's futures, and took 1.0 ms to get a write out (on a busy machine). It now
makes blocking calls from a pool, and begins one 0.2 to 0.3 ms into the cycle. A call that commits
nothing takes 0.3 to 0.9 ms there and back, etcd's share included; a commit takes 1.6 ms or more. A
perfect client could thus save about a tenth of a cycle, and perhaps a tenth of a miss per fault.

## Earlier figures

Unless they say otherwise, all are of 400 turbines under operator load on a quiet 32-core EPYC VM, as the median (worst) of three runs.

### The drills on `07c2020`, beside the [baseline](baseline.md)

**All 18 runs kept every promise and expectation, and none needed a machine stall as an excuse.**
The baseline passed 12 of its 15. Its calm runs were cut to 20 s with `--duration`.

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
| | whole again, p99, ms | 59 (60) | 60 (62) |
| `two-hosts-killed` | stops; cycles to stop | 2 (2); 3 (3) | 2 (2); 3 (3) |
| `pause-before-send` | late commands rejected, of 10 | not run | 10 in each run |
| | cycles missed | not run | 0 (0) |

In every run of `two-hosts-killed`, the turbines that stopped were 12 and 146, the two that `tidal plan`
puts on both hosts, and all 400 ran at the end.

The five drills ran three more times on `84f6714`, after the last changes to the clock and the turbine.
All 15 passed. `calm` missed 1.7, 0 and 0 per million, with 27 µs of skew in a unit. Killed leaders, the
host stall and the host restart missed no cycle; with all leaders killed, skew in a unit was 41 µs.

An earlier comparison on such a machine, of the baseline with `3195cde`, agrees: 5.0, 7.1 and 0 missed
per million when calm, and 0.207, 0.210 and 0.188 per killed leader, against 0 in all six runs.

### `make bench` on `13085ec`

No leader fault cost a cycle. One run of the ten host failures missed 17 cycles per million, with a gap of 2, and one saved
setpoints in 28 ms (p99). Calm skew was 41 (41) µs in a unit and 353 (355) in the array. With all leaders killed it was 68 (68)
and 849 (881); with two hosts killed, 46 (46) and 595 (597). The last turbine was curtailed in 67 (70) ms. The witness saw 144 (181)
stalls in that drill, and at most 5 in any other. They cost no cycle, but were probably of our own making.

### `428eb44` and `fabfc49` in turn

`428eb44` had no console, accounts, history or maintenance. Each of these runs kept every promise, no turbine stopped, and two
cycles were missed in all.

| | `428eb44` | `fabfc49` |
|---|---|---|
| Missed per leader kill, and per pause | 0 (0) | 0 (0) |
| A host whole again; 400 replicas at once, p99, ms | 61 (62); 189 (193) | 67 (68); 409 (410) |
| Skew in the array, p99.9, µs: calm; all leaders killed | 348 (349); 886 (911) | 221 (223); [2,790 (2,828)](time.md) |
| Setpoint saved, p99, ms: calm; as hosts die; through 2,400 kills | 23 (23); 23 (23); 98 (105) | 17 (17); 17 (18); 28 (30) |
| Curtailment at the last turbine, ms | 65 (66) | 99 (103) |
| Cores of the controllers; over the skeleton's | 9.2 (9.4); 1.75 (1.75) | 7.7 (8.2); 2.15 (2.24) |
| Age of what 40 watchers see; 400, p99, ms | | 141 (147); 178 (179) |

Restarts are slower because they are [spaced out](acknowledgement.md), and curtailments probably because all turbines wait for
[one start cycle](orders.md). With 400 watchers no cycle was missed, and at most 0.007 datagrams were added to a turbine-cycle.

Ten calm minutes on `2d2085c` missed 52.8 per million while the VM's cores waited 1,006 s for their host, and 0.7 while they waited 180 s.

On `1eb2dae`, 700 turbines passed one of three short drills with the soak's faults, 800 passed none of three calm ones, and 900 and 1,000
none of six. With a trial of its ticks, `b06802e` had missed nothing in three calm drills each at 600 and 700.

### Three rounds and every drill on `9f3ec23`

The host grew busier from round to round.

| | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| The VM's cores waited for their host, s | 76 | 442 | 1,107 |
| Missed per leader kill; per pause | 0; 0 | 0; 0 | 0.36; 1.2 |
| Missed per million in ten calm seconds; by the skeleton | 0; 0 | 49,890; 80,910 | 946; 15 |
| … with 400 watchers | 1,009 | 0 | 54 |
| … at 600 turbines; by the skeleton | 0; 0 | 55,380; 263 | 18,030; 255 |
| A host whole again, p99, ms | 63 | 60 | 218 |
| Setpoint saved, p99, ms: calm; as hosts die; through the kills | 17; 41; 30 | 146; 20; 27 | 35; 186; 91 |
| Setpoint in effect, p99, ms: calm; as hosts die | 44; 50 | 88; 45 | 51; 142 |
| Cores of the controllers; over the skeleton's | 7.9; 1.79 | 11.1; 2.19 | 8.2; 2.15 |
| Spread of CPU per turbine from 40 to 600 | 26% | 43% | 29% |

Three of the 30 drills **broke P4**: two at 600 turbines, which stopped 540 and 135, and one with 400 watchers, which stopped one and was never traced.
Stalls stopped from 5 to 310 turbines in seven more. The baseline broke P4 in 8 of its 15. etcd missed at most 3,000 calm cycles per million.

Ten calm minutes missed 6.6 per million, with a gap of 2. On another VM, whose cores waited about 1 s a minute, all 24 scenarios of faults ran once, and kept
every promise and expectation with no stall as an excuse. Killing all 400 leaders cost no cycle, with 32 µs of skew in a unit and 309 in the array.

### Watchers seemed to add datagrams

On `4b80b17`, runs of 20 s counted 12.83, 12.87 and 12.87 datagrams per turbine-cycle with no watcher, 12.91, 12.90 and 12.92 with 40, and
12.91, 12.92 and 12.87 with 400, which missed the limit of 0.01 more. The count had the end of the cold start in it. Without that, nine runs
lie between 12.82 and 12.83. Ages in the earlier runs were 147 (149) ms with 40 watchers and 199 (201) with 400.

### On a noisier machine

A second 32-core VM (Intel) stalls some core for 2 ms or more about 40 times a second, and about once a
minute stalls all of them for 30 to 120 ms. Seventeen of the scenarios ran there once each, at 400
turbines, on `311a055`. Thirteen passed. Three kept every promise but missed their own `[expect]`, each after
a stall of over 60 ms; in `zone-lost`, where units had no replica to spare, that stopped 49 turbines. One,
`flipped-bits`, broke P4 with four gaps of three cycles: a plant core ran slowly without stalling. Plant
threads have stood in for each other since. Runs with no such stall missed 5 to 730 cycles per million,
where no stop was due. Nine ran again on `6ff2aff`, those four among them. All kept every promise;
`wrong-clocks` again missed its expected gap, to a stall of 65 ms.

### Earlier soaks

| | 12 minutes, 400 turbines, 32 cores, `1eb2dae` | 60 minutes, 100 turbines, 8 cores, `56a68f1` | 60 minutes, 250 turbines, 8 cores, `57fe3ee` |
|---|---|---|---|
| Verdict | passed | passed | **failed** P1, P4 and P7 |
| Missed per million; worst gap; stops | 0.1; 1; 0 | 0.6; 2; 0 | 52,413; 44,632; 15,758 |
| Leader faults; rejoins | 1,677; 7,200 | 9,974; 35,910 | 10,021; 35,898 |
| Setpoints saved; refused; unknown | 144,050; 0; 0 | 179,682; 1; 0 | 458,315; 500; 6,156 |
| PSS of a controller, first and last sample, KiB | 257.8, 258.1 | 260.9, 260.9 | 225.4, 225.4 |

The hour at 100 turbines has as many to a core as 400 on 32. It missed 0.0002 cycles per leader fault. The twelve minutes
gained 0.3 KiB a controller; we have not found where.

**The hour at 250 came first, and ran out of CPU.** A trial of 30 s had missed nothing, but that VM then slowed to half its
speed. Its six breaches of P1 [were a gateway's wrong answer](cpu.md#after-round-2-1200-do-not-fit) in the five that we traced, and
that is mended. No saved setpoint was lost. When we [starved such a machine on purpose](overload.md#on-real-cores),
only service failed.

An hour at 400 turbines on `0e4b1f0` kept its memory at 256.7 KiB and saved all 719,295 setpoints. It missed 0.011 cycles per leader fault and
455 per million, stopped 63 turbines in stalls, and [broke P7 twice](slow-cores.md).
