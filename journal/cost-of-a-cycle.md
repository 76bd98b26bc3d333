# What one cycle costs, and where small arrays run

**Problem.** The controllers took 2.15 times the skeleton's CPU, against a target of 1.75, and a turbine in an array
of 40 cost up to 31% more than one in 400. We cured the second. **The first stays missed.**

## Counted

For each turbine-cycle, by `perf stat` on the controllers of a calm drill of 12 turbines:

| | Controllers | Skeleton |
|---|---|---|
| Sleeps | 4.03 | 4.01 |
| Receives | 4.03 | 4.01 |
| Sends | 9.84 | 5.01 |
| All other system calls | 0.06 | 0.02 |

We had hoped for a wake or a call that finds nothing, and there is none. The extra sends are two reserves, one vote
between followers, 1.2 time frames to distant units and 0.6 reports. Authentication is 2% of the profile and hashing
less, so no other algorithm can help. Half the time is in the kernel, and the hottest instructions on both sides are
still [first touches of memory](cold-wakes.md). A leader, with its two wakes, costs no more than a follower with one.

## Priced

Runs differ by more than most changes are worth. So all 1,200 controllers of one drill switched a change on and off
together, every 50 or 100 ms, and kept their CPU time by mode. One or two runs of 10 s on the Intel VM, good to about 2%:

| Change | CPU | Why it is not kept |
|---|---|---|
| the leader sends no command, and the reserves serve | −8% | every command would be 7 ms later |
| no time frames to distant units | −4% | the array would have no common time |
| prefetching a list of hot fields on waking | −4%, −4% | the list would rot; prefetching the replica whole gained 1% |
| no IP identifiers | −1%, −4% | it forbids fragments, so a tunnel would lose large proposals |
| system calls without the C library | −2% | built in `3763d29`, and lost in the noise below |
| no reports; one reserve instead of two | −1%; 0% | |

The target needs −19%. No set of these that keeps the service reaches it.

## Measured

Four rounds in turn on an idle 32-core AMD VM. Every drill kept every promise. Cores, median (range):

    build/tidal drill scenarios/calm.toml --turbines 400 --hosts 40 --duration 3 --out /tmp/drill
    build/tidal-skeleton --turbines 400 --hosts 40 --duration 2

| | Before, `82150ef` | `f676d7a` | … not position-independent |
|---|---|---|---|
| 400 turbines | 7.5 (7.2 to 8.0) | 7.3 (7.1 to 8.0) | 7.2 (6.9 to 7.4) |
| The skeleton | 3.6 (3.4 to 4.0) | 3.4 (3.1 to 3.8) | 3.5 (3.2 to 3.7) |
| 40 turbines on 6 hosts | 0.93 (0.91 to 1.03) | 0.66 (0.60 to 0.78) | |
| A turbine of 40 beside one of 400 | +26% (+22 to +29) | −9% (−16 to −3) | |

`f676d7a` has the codec flattened into its callers, and the raw system calls. **Neither shows here.** The calls are
undone. The flattening stays, because it is four attributes, and controllers with it cost 3 and 6% less (medians) than their
neighbours without, in two mixed arrays on the Intel VM. Fixed addresses gained up to 7% there, and too little here to give up
their randomness in a program that faces the network.

## Small arrays

The 120 replicas of 40 turbines were spread over 22 cores, so nearly each of their wakes woke a core too. Now a core gets
24 replicas before another is used. That is under half of what it carries at 400, where nothing changes. A machine that runs only
hosts still spreads them: it may run many, and each would choose the same few cores. So this helps `tidal up` and drills, and
a plant's host costs what it did, which never depended on the size of its array.

## What it costs elsewhere, and the most turbines

Three more rounds in turn on another such VM, with the scenario resized by `--turbines` and `--hosts`. Other changes lie between
these commits too, the clock's among them, so we do not know which of them helped at 800.

| | `82150ef` | `763097e` |
|---|---|---|
| Calm at 400: cores | 6.64, 7.00, 8.04 | 7.10, 7.80, 6.78 |
| … over the skeleton's | 2.11, 1.73, 1.99 | 1.90, 2.08, 2.01 |
| Calm at 40: cores | 0.84, 1.08, 0.94 | 0.67, 0.66, 0.62 |
| `leader-kills` at 40: missed; setpoint saved, p99 | 0; 16 ms in each | 0; 16 ms in each |
| Calm at 800, 3 s, all passed: missed of 240,000 | 14, 49, 46 | 1, 0, 3 |
| … setpoint saved, p99, ms | 62, 114, 206 | 25, 27, 27 |
| `host-failures` at 700: turbines stopped | **2, 3**, 0 | 0, 0, **93** |

Each run that stopped a turbine broke P4, and two of them P7. In the round with 93, the VM waited 35 s for its host, against 2 to 14 s
in the others. So **800 run calm, and 700 are still not shown through faults.** We did not try 1,200, which by these figures need all 22 cores.
