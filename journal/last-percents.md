# The last few percent of CPU, and where 1,200 turbines fail

**Problem.** After [two](cold-wakes.md) [rounds](cost-of-a-cycle.md) the controllers still took twice the skeleton's CPU, and
1,200 turbines had never started. We gained 2%, and found that 600 get through faults, and 800 mostly. **Both targets stay missed.**

## Work that we could not drop

A calm cycle has four wakes, as the skeleton's does, and each is one receive, its sends and one sleep. The reserves are what makes
a failover free, the followers' votes are already as rare as `Roster::present` allows, and the time frames hold the array together.
That leaves the leader's second wake, priced earlier at 8%. It could go if the actuator obeyed a reserve at once. But a used
reserve is how a leader learns that its turbine cannot hear it, and the leader would learn of each decision 8 ms later. We did not build that.

## Priced

Whole runs differ by a tenth, which had hidden every small gain. So each of a drill's 1,200 controllers drew one of thirteen builds
at random, in 18 runs of `scenarios/calm.toml`. We fitted its cycle thread's CPU as a product of three factors: the run, the seat and
the build. That is good to 0.4% (one standard error), on an idle 32-core AMD VM.

| Build | CPU | |
|---|---|---|
| no IP identifiers | −2.7% | **kept** |
| prefetching the hot fields, as a hack that reaches into every class | −3.8% | |
| … done properly, `0aaaf16`, in five later runs | −2.7% | removed in `cc3bb35` |
| not position-independent | −1.8% | |
| stack and heap beside the program, so that they share page tables | −1.4% | |
| a descriptor table for the cycle's thread alone | −1.2% | |
| no look at a drill's routes, and at the keys only every 50 ms | −0.5% | |
| system calls without the C library | −0.1% | |
| the leader takes its step once, not twice | −0.2% | |
| all of these together, except fixed addresses and the single step | −6.8% | |

**The second step is free.** It runs on memory that the first has just fetched. In a loop, a step and its hash take 0.18 µs, or
0.40 µs with a full book, of the 170 µs that a turbine-cycle costs.

**The gains do not add up,** presumably because a wait that is removed in one place was overlapping another. We had reckoned on 13% from
prefetching alone. In rougher runs on the Intel VM, four more ideas each cost 3 to 8%: `-Os`, inlining the whole wake, prefetching a line of
every page, and copying only the used part of each `Bounded`.

**Identifiers** were turned down before, because doing without them forbids fragments. A socket now does without until the kernel
says that a path is too narrow, and then goes back for good. The skeleton has the same sockets, so this lowers the floor too.

**Prefetching** needed a list of fields in every layer, which would rot unseen. We would have paid that to meet the target. But with it and without identifiers, six rounds in turn gave:

| At 400 turbines, median (range) | Before | After |
|---|---|---|
| Controllers, cores | 6.7 (6.3 to 8.2) | 6.3 (5.8 to 7.2) |
| … over the skeleton's | 2.10 (2.04 to 2.17) | 2.04 (1.93 to 2.14) |

The last four rounds had almost nothing withheld, so the 1.79 that we once saw is not what a quiet host gives.

## Why 1,200 do not start

We had suspected the start itself, and meant to start in waves. It already does: spawning 3,600 processes on two spare cores takes eight seconds,
and units form as their replicas arrive. With 25 cores for replicas, 5 for the plant and the cheapest build above, on the Intel VM:

| Seconds from the start | 2 | 3 | 4 | 5 | 6 | 7 | 9 | 11 |
|---|---|---|---|---|---|---|---|---|
| Replicas' cores busy, % | 22 | 46 | 70 | 86 | 91 | 96 | 99 | 99 |

The load just grows with the processes until the cores are full. From then on there are thousands of takeovers a second, which keep them
full. On the AMD VM, with 25 and 4 cores, the plant's were full too. So no order of starting can help. **A turbine would have to cost about a quarter less.**

Other divisions of the cores were single runs of trial builds, so the division stays as it is, at 22, 4 and 6:

| Turbines | Replicas, plant, spare | Scenario | |
|---|---|---|---|
| 800 | 22, 4, 6 | `host-failures` | 4 of 4 passed and stopped nothing; one missed 479 per million, the rest none |
| 800 | 25, 4, 3 | `host-failures` | passed and missed nothing, with shared ticks and without |
| 900 | 22, 4, 6 | `calm` | did not start in 12 s, on a busy host |
| 900 | 25, 4, 3 | `calm`; `host-failures` | both failed; the first, on a busy host, stopped 57 |
| 900 | 23, 5, 4 | `host-failures` | passed and missed nothing |
| 1,000 | 24, 5, 3 | `calm` | 647 stops, put down to stalls |
| 1,000; 1,100 | 24 or 25, 4, 3 or 4 | `calm` | on a busy host, three did not start, and one failed |

## The most turbines, and the cost by size

`8acefb9`, on another such AMD VM. The fault scenarios are those of `bench/scenarios`, cut short.

    build/tidal drill bench/scenarios/leader-kills.toml --turbines 600 --hosts 60 --duration 5 --out /tmp/drill

| | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Withheld, s | 6 | 9 | 63 |
| Cores per 100 turbines at 40; 400; 600, in 3 calm seconds | 1.57; 1.85; 1.78 | 1.63; 1.81; 1.72 | 1.88; 1.98; 1.98 |
| … their spread | 18% | 11% | 5% |
| Over the skeleton's, at 400 | 1.90 | 2.18 | 2.06 |
| 600, every leader killed twice: missed | 0 | 0 | 0 |
| 800, likewise | 0 | **1 stop; P4 and P7 broken** | 0 |
| 800, four hosts killed in turn in 7 s | 0 | 0 | **173 stops; P4 and P7 broken** |

So **one machine carries 600 through faults.** At 800 its cores are 70% busy and a busy host tips them over; we did not trace those two failures.
The spread is within its target of 20% here, but by no change of ours: the trial build above gave 25, 15 and 14%, and
most of it is the host's mood.
