# The figures of earlier builds

These sections stood in [the page of figures](../docs/performance.md) until [those of format 14](figures-of-format-14.md) replaced them.
They are unchanged, so "now" and "this build" mean the builds of their time.

## Groups

    build/tidal drill bench/scenarios/groups-calm.toml --out /tmp/drill
    build/tidal drill bench/scenarios/groups-server-returns.toml --out /tmp/drill
    build/tidal drill scenarios/calm.toml --for 8s --out /tmp/drill

Each cell is the median and range of three drills of 8 s, on a 32-core AMD EPYC VM that ran nothing else. `2ba58652` took turns with the
release before it, `2826b930`, which has stations of 50 but no groups. Arrays have three hosts and groups of 50 unless stated, and 40 operators send
200 skewed setpoints a second. For the other sizes on three hosts, edit `turbines` in those files, since `--turbines` scales the load too. They ran on a second VM of that kind.
Traffic is UDP payload for each turbine-cycle. [The journal](cpu-of-a-group.md#on-a-quiet-machine) has every run.

| | `2826b930` | `2ba58652` | Target |
|---|---|---|---|
| **1,000, calm:** controller cores | 15.9 (15.0 to 17.6) | 3.99 (3.63 to 4.25) | 3.9: **missed** |
| Plant cores | 2.2 (2.1 to 2.6) | 1.1 (1.0 to 1.2) | |
| Gateway cores | 1.2 (1.1 to 1.4) | 1.2 (1.1 to 1.2) | |
| Bytes | 1,566 (1,556 to 1,573) | 159 (159 to 160) | 210 |
| Datagrams | 1.76 (1.76 to 1.79) | 0.24 in each | 0.3 |
| Unserved per million | 0 (0 to 803) | 0 in each | |
| Setpoint in effect, p99, ms | 60 (45 to 108) | 27 (27 to 28) | |
| **1,000, a host dead for 3 s and back empty:** controller cores | 13.6 (13.4 to 16.2) | 3.5 (3.1 to 3.8) | 3.9 |
| Bytes in the busiest 100 ms | | 237 (233 to 240) | 500 |
| Datagrams in the busiest 100 ms | | 0.37 (0.37 to 0.38) | 0.6 |
| Unserved per million | 17 (0 to 2,964) | 0 in each | |
| Stops | 0 (0 to 144) | 0 in each | 0 |
| Reintegrated, p99, ms | 1,203 (1,062 to 1,892) | 160 (156 to 164) | 500 |
| Setpoint in effect, p99, ms | 298 (261 to 719) | 30 (26 to 39) | |
| **400, calm:** controller cores | 6.4 (6.0 to 6.9) | 1.88 (1.64 to 2.18) | 1.6: **missed** |
| **400 on 40 hosts in groups of one, calm:** controller cores | 8.9 (8.2 to 10.0) | 10.0 (9.3 to 10.7) | 1.1 times the release's: **missed**, at 1.12 |
| Bytes | 2,839 (2,837 to 2,839) | 3,107 (3,107 to 3,108) | |
| PSS of a controller, KiB | 312 (311 to 312) | 375 (375 to 376) | |

In those drills of `2ba58652` every promise held, where the release broke P7 in two of the three returns, and P4 in one.
Larger arrays do worse through the same death and return. The target, 4,000 turbines with no stop, is **missed**.

| Turbines | 2,000 | 3,000 | 4,000 |
|---|---|---|---|
| Controller cores | 8.3 (8.3 to 9.0) | 13.0 (12.4 to 13.1) | 15.7 (15.7 to 15.9) |
| Unserved per million | 31 (0 to 92) | 3,249 (105 to 5,266) | 278,621 (257,022 to 308,866) |
| Stops | 0 in each | 350 (0 to 850) | 38,303 (29,433 to 48,936) |
| … that latched | 0 in each | 0 in each | 1,015 (944 to 1,152) |
| Reintegrated, p99, s | 0.31 (0.26 to 0.33) | 0.62 (0.59 to 1.63) | 10.4 (10.0 to 10.7) |
| Setpoints saved | all | 49 to 60% | under 4% |
| Setpoint in effect, p99, ms | 139 (92 to 300) | 1,199 (1,177 to 1,519) | 3,135 (675 to 3,611) |
| Promises broken | P7 in one run | P4 in two, and P7 in one | P4 and P7 in each |
| CPU withheld by the VM's host, s | 1.0 (0.9 to 11.7) | 9.2 (1.4 to 11.7) | 3.3 (2.5 to 4.0) |

At 2,000 and 3,000, the runs that broke a promise were those with 9 s or more withheld.

## Method

The rest of this page is of earlier builds, with a process for each replica, as groups of one have. The figures are from drills of real processes on 32-core AMD EPYC VMs that ran nothing else. Each cell gives all three runs, in
order, with new seeds. "Now" is `3af5e1e7`, and `793f886a` is the release before it. Unless a scenario says otherwise, clocks
drift by ±200 ppm, and 40 operators watch at 10 Hz and send 200 skewed setpoints a second. [records.md](../docs/records.md#reportjson)
defines each figure. Each table names its *parts* of [the benchmark](../bench/README.md):

    make bench BASELINE=793f886a BENCH="--parts three-servers stations calm --duration 10 --seed 8200"

A target is marked as missed if any run missed it. Every command of the drills that started was checked, and none was wrong.
The only [promises](../docs/promises.md) that broke are P4 and P7, which limit missed cycles and the time to rejoin.

"Withheld" is the CPU time that the VM's own host kept from a drill. **A busy or slower VM does far worse than these tables.**
[On such machines](benchmark.md#format-12-on-busy-machines), 400 turbines left up to 7,755 cycles per million unserved, and 1,000 often did not start.

## 400 turbines without faults

The parts are those above. The builds took turns with each other and with [the skeleton](../bench/README.md#the-skeleton), which only passes frames.
Every promise held. "Saved" now also waits for [a gateway's sync](../docs/promises.md), which these runs lack, so it probably misses its target.

| | `793f886a` | Now | Now, in stations | Target |
|---|---|---|---|---|
| **On 3 hosts:** withheld, s | 2.2; 0.2; 0.2 | 0.9; 0.1; 0.1 | 1.2; 0.0; 0.1 | |
| Unserved per million | 5; 0; 0 | 830; 0; 0 | 0; 0; 0 | 10: **missed** |
| Controller cores | 8.5; 7.1; 7.6 | 6.6; 5.6; 5.8 | 5.8; 4.3; 5.4 | 0.65 of before, and half in stations: **missed**, at 0.78 and 0.69 |
| … of the skeleton, for 3 s | | 3.7; 2.8; 3.4 | 2.9; 2.3; 2.7 | |
| Plant cores | 1.8; 1.5; 1.4 | 2.3; 2.0; 2.0 | 0.9; 0.7; 0.8 | |
| Gateway cores | 1.0; 0.9; 0.9 | 0.8; 0.7; 0.7 | 0.8; 0.6; 0.7 | 0.3: **missed** |
| Datagrams per turbine-cycle | 10.0; 10.2; 9.9 | 7.1; 7.4; 7.1 | 1.8; 1.8; 2.2 | |
| Wakes per turbine-cycle | | 3.0 in each | 3.0 in each | 3 |
| PSS of a controller, KiB | 301; 300; 300 | 293; 292; 292 | 292 in each | 280: **missed** |
| Setpoint in effect, p99, ms | 48; 45; 46 | 25; 24; 24 | 25; 23; 24 | 30 |
| Setpoint saved, p99, ms | 23; 19; 21 | 39; 37; 39 | 39; 38; 38 | 40 |
| Skew in a unit, p99.9, µs | 14 in each | 16; 67; 16 | 15; 23; 66 | as before: **missed** |
| **On 40 hosts:** withheld, s | 7.8; 0.3; 1.3 | 0.6; 0.1; 0.8 | | |
| Unserved per million | 0; 0; 0 | 0; 0; 0 | | 10 |
| Controller cores | 8.6; 7.2; 8.3 | 8.8; 7.9; 8.9 | | no more than before: **missed** |
| … of the skeleton | | 4.8; 4.6; 5.1 | | |

## 400 turbines through faults

The parts are `hosts`, in which one of 40 hosts is killed every 1.5 s and returns after 1 s, and `dispatch`. Every promise held, and
no turbine stopped. Here `793f886a` ran afterwards, and not in turn.

| | `793f886a` | Now | Target |
|---|---|---|---|
| **As hosts die:** withheld, s | 1.8; 2.2; 0.5 | 0.2; 0.8; 0.3 | |
| Unserved per million | 0; 0; 0 | 0; 0; 0 | 0 |
| Reintegrated, p99, ms | 67; 69; 68 | 103; 98; 91 | 100: **missed** |
| **A power limit for the whole farm:** withheld, s | 7.6; 4.5; 0.5 | 0.2; 0.1; 0.4 | |
| At the last actuator within, ms | 99; 102; 99 | 40; 42; 39 | 50 |
| … as its gateway dies or hangs, with 0.3; 0.2; 7.3 s withheld | | 67; 65; 72 | 50: **missed** |

## Larger arrays, and shorter cycles

The parts are `servers`, `large-farm` and `cycles`. The target at 1,000 turbines, which are in stations of 50, is 10 unserved per million,
with no stop and no gap over two cycles. At shorter cycles it is no stop.

| Scenario | Unserved per million | Longest gap | Stops | … latched | Broken | Withheld, s | Target |
|---|---|---|---|---|---|---|---|
| `one-server-dead`: 1,000 | 0; 1; 0 | 0; 1; 0 | 0 | 0 | none | 0.1; 0.1; 0.1 | met |
| `six-servers`: 1,000 | 6; 0; 13,936 | 2; 0; 1,001 | 0; 0; 512 | 0; 0; 12 | P7; none; P4, P7 | 0.3; 0.1; 17 | **missed** |
| `large-farm`: 2,000, one try | did not start | | | | | 2.4 | **missed** |
| `cycle-of-4-ms`: 160 | 643; 0; 0 | 2; 0; 0 | 0 | 0 | none | 0.3; 0.1; 2.3 | met |
| `cycle-of-2-ms`: 40 | 0; 0; 150 | 0; 0; 1 | 0 | 0 | none | 0.2; 0.3; 1.9 | met |

In `six-servers`, an empty host's 500 replicas were back after 0.6; 0.8; 1.6 s (p99). The target of 0.5 s is **missed**.

## ROSCO

    scripts/install-rosco
    build/tidal drill tests/open_bugs/drills/calm-rosco.toml --turbines 300 --hosts 30 --out /tmp/drill

**One 32-core VM does not carry 400 turbines under ROSCO even without faults, and 300 make brief stops in some runs** ([TOLL-1](bugs/toll-1.md)). Fewer have not been measured with this build.
Its safeguards [cost](cost-of-the-fixes.md) about a quarter more CPU than 3bddfc9d under ROSCO, and 8 to 14% more under the shipped law. Each cell has six runs of 8 s.

| | 3bddfc9d | This build |
|---|---|---|
| 300 turbines: controller cores | 10.5; 10.6; 10.2; 10.3; 9.7; 8.5 | 12.9; 13.0; 12.7; 12.6; 12.2; 11.2 |
| … stops | 0; 2; 0; 0; 0; 0 | 5; 1; 2; 1; 0; 0 |
| … withheld, s | 1.6; 3.8; 2.4; 2.6; 0.1; 0.1 | 2.1; 2.3; 0.1; 1.9; 0.1; 0.1 |
| 400 turbines: stops | 12; 0; 1,253; 5; 0; 0 | 1,030; 235; 36; 245; 98; 43 |
| … withheld, s | 6.1; 0.7; 49.7; 9.4; 0.2; 0.1 | 42.1; 6.3; 0.1; 2.8; 0.1; 0.1 |

The drills with faults are older, and lack those safeguards:

    build/tidal drill bench/scenarios/rosco-faults.toml --out /tmp/drill

The rows for 200 turbines are of [an earlier build](libraries-in-service.md), and the rest of [later ones](busy-or-stalled.md#all-together). The drill kills every leader twice, brings three hosts back with empty disks, and switches every turbine to the shipped law and back.
**With `--turbines 200 --hosts 20` it misses no cycle. With its own 400 it breaks P4 and P7 in two runs of three.** Controllers then take 13 to 14 of their 20 cores,
so a core that slows down sheds turbines.

| | Unserved per million | Withheld, s | Result | Target |
|---|---|---|---|---|
| 200 turbines, `rosco-faults` | 0; 0; 0 | 5.9; 0.4; 0.5 | every promise held | no miss |
| … reintegrated, p99 | | | 0.22; 0.21; 0.21 s | 2 |
| 400, the shipped law, 10 s without faults, two runs | 0; 0 | 0.2; 0.1 | 8.2; 7.9 controller cores | |
| 400, ROSCO, likewise | 0; 0 | 0.2; 0.3 | 12.6; 13.8 cores; every promise held | 1.5 times that: **missed** |
| 400, `rosco-faults` | 20; 56; 0 | 1.4; 1.7; 0.3 | 3; 5; 0 stops, none latched | no miss: **missed** in two |
| … reintegrated, p99 | | | 1.54; 0.69; 0.69 s | 2 |

## Gateways for 2,000 turbines

    build/tidal-gateway-bench bench/scenarios/large-farm.toml --duration 5 --out /tmp/gateways

One thread stands in for the replicas, and operators send 1,000 setpoints a second. All were saved. The build is `89e11805`, and withheld CPU was not recorded.

| | |
|---|---|
| Cores of both gateways | 2.0; 1.8; 1.8 |
| Setpoint saved, p99, ms | 111; 96; 85 |
| Status read, p99, ms | 36; 23; 19 |
| The slowest farm-wide limit reaches its last unit, ms | 50; 72; 44 |
