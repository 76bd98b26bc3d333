# One host for a group's library

**Problem.** Each replica had [a process of its own](law-host.md) for its library. A call of ROSCO cost 70 µs, of which ROSCO and its libc took 7. By a profile at 2826b930, the rest was
switches and system calls (24, most of it the timer), two scans of cold pages (21), other work of the host (8), and a colder replica (14). So 1,000 turbines took 21 cores, and 68% of their cycles went unserved.
A trivial library cost 47 to 51 µs, so the process was the cost, and not the library.

## Options

A probe ran 100 turbines on one core, with real confinement. These are µs for a call, in three runs.

| | | |
|---|---|---|
| A process for each turbine | 70.9; 73.1; 74.7 | |
| That without a timer | 52.5; 49.3; 53.1 | A hang then holds the core: [LIBRARY-5](bugs/library-5.md) |
| A copy of the library for each turbine, in one process | 22.8; 22.7; 21.8 | Unconfined and unscanned, and each copy takes 1.8 MB and 45 ms to start |
| One host that swaps states, 25 calls in a request | 13.9; 15.6; 14.4 | Every step would have to be split around its call |
| **One host, one call in a request, one timer for many** (chosen) | 19.1; 19.2; host lost | |

## The host keeps no state

The controller sends a turbine's state with each call. The host writes those words over the pages as they were after start-up, calls, finds the new difference, and undoes exactly that.
A lone host works the same way, so there is one path. A shared host can therefore be killed at any time, on all three machines, and nothing is lost.

Before, a host scanned its pages again before each call, to find [a flipped bit](bugs/listed-3.md). Now the controller keeps a sum of each state, and the host checks that its pages are clean.
A shared host does that only after a pause of 100 µs, or 64 calls, since a page is otherwise idle for no longer than a call takes.

## A wild write

In the probe, a write into the host's copies of clean pages changed other turbines' results, the same way on every host, so no vote would have caught it. Protecting those copies cured that one case.
But the host's tables, its libc, the dynamic linker and any memory that the library mapped for itself are no different. So the rule is turned around: **a shared host makes all of its writable mappings read-only,** but for four.

| Still writable | Why that is harmless |
|---|---|
| The mailbox, one scratch area, and the lower part of the host's stack | Each request writes what it reads there. What is left decides only when a timer ticks |
| The pages of the thread's variables | They are put back after each call |

A call that writes anywhere else is abandoned, and made again in a process that is not frozen. So a library that does so for good reasons, such as to throw a C++ exception, still works, at the old price.
Memory protection keys would be simpler, but this machine has none, and two `mprotect` calls for each call would cost more than ROSCO.

An independent test with 26 kinds of misbehaviour found two more leaks, in the simulator's shared process: `errno`, and a direction flag that was left set. Both are now cleared at each call, in every host.
A started library may no longer call `mprotect`, since a page that it unprotected would escape the scan.

Every call scans all the pages that any turbine has written, so one that leaks would slow the other 49. A shared host therefore saves at most 128 pages. A call that needs another runs alone, and the host is replaced.

## Putting a call aside

A call that hangs has a budget of 2 ms, so twenty in one cycle would hold a group for 40 ms, on all three hosts. A verdict also needs a fresh process, which takes a fork.
Neither can wait in the middle of a pass over the group. So a step can now be *put aside*: the state machine goes back to a copy, and the replica's service stops there.
The controller takes it up in a wake that has no other votes to send.

| Option | |
|---|---|
| Treat the replica as lost, and let it rejoin | All three would be lost together, and with them the state. Sound calls are put aside too, when a core stalls |
| An idle process for each turbine, ready for its verdict | 2,000 forks when a host returns |
| Make the suspect call on another thread | That thread is not real-time, and a library that is only slow would miss its cycle |
| **Roll the step back, and go last** (chosen) | It costs a copy of the state machine in each step under a library |

A call that was only slow is made again in the shared host with a quarter of its budget, since a result is no verdict. So a stall of the machine uses up no standby.

**Why the probe lost its host.** This is from reading it, and was not reproduced. Its tick could end a call while the handler of a page fault was saving a page. The page was then listed but still read-only.
Putting it back faulted outside any call, which ends the process. The tick is now blocked in that handler. A lost host is also harmless now: a standby takes over, and the call that was running is made again alone.

## Slow turbines

The first form held against crashes and hangs, but not against calls that were slow and still worked. These are drills of one group of 50 on a busy machine, in which 20 turbines misbehave from one cycle on.
The figures are the cycles that the other 30 missed together, from one run each.

| The 20 | First form | Slow turbines go last without an attempt, with two slow calls in a wake | Also, their own process is waited for in turns |
|---|---|---|---|
| take 300 µs for each call | 3 in a row each | 0 | not run |
| leak a page in each call | 451, up to 6 in a row | 579, up to 5 in a row | 61, up to 2 in a row |
| misbehave in 20 different ways | 150 | not run | 120, up to 2 in a row |
| hang | 0 | not run | 0 |

We guessed that the leakers' catching up, 32 steps in a turn, was the cause, and the middle column shows that it was not the only one. A fresh process that is given a state of hundreds of pages takes many milliseconds to save them,
and that work cannot be abandoned like a call. The host already pauses until its caller wakes it. So the caller now simply stops waking it after a turn, and goes on in a later wake.
**What is left is not explained,** and is within P4. One further run of the last two rows, beside other real-time tests on the same cores, missed thousands of cycles, also before the fault began.

## Speed

`tidal-law-bench` makes the calls of 50 turbines in real time, cold at first. The profiles are of 300 turbines in a drill. The machine's load was 60 to 130 throughout, so only differences within a row mean much.

| Change | Before | After | |
|---|---|---|---|
| Scan in blocks of 256 bytes, with AVX2 | 2.1 µs for a hot scan | 1.2 | A whole call: 9.0 to 12.1 µs, and then 8.4 to 10.6 |
| Visit only the libraries in use between wakes | 0.7 µs in the profile | 0.2 | The second profile was a third lower throughout |
| Fetch the state shortly before its step | 3.0 µs of hashing and preparing | 2.0 | Likewise, so the gain is not shown |
| The host at its caller's priority, and a yield | 8.4 to 10.6 µs | 8.6 to 11.1 | Not kept |

A replica's cycle under ROSCO then takes about 20 µs in the quieter profile. ROSCO and its libraries take 1.2 of them, since they stay hot. The two switches of process take about 5, and the scan 1.2. About 9 are the controller's work under any law.
So what is left to gain is the switches. A batch would save them, but each step would be taken twice, and the mailbox would hold other turbines' states while the library runs. It is not built.

## Drills

`tidal drill` on one 32-core VM that was compiling throughout, with the load beside each run. Every command equalled a lone copy's in the runs whose whole output was kept, and P1 held in all. These are all the runs of the finished code, at 410a4494.

| Scenario | Load; longest stall | Start | Controller cores | Outcome |
|---|---|---|---|---|
| `groups-rosco`: 1,000 turbines | 57; 21 ms | 0.7 s | 7.8 | Every promise held, but the stalls cost 4,022 cycles and 157 brief stops |
| | 112; 8 ms | 1.0 s | 7.6 | No cycle missed |
| `groups-rosco-server-returns`: 2,000 | 49; 2.5 ms | 2.1 s | 11.3 | No cycle missed, and rejoins in 752 ms at p99 |
| | 111; 36 ms | 1.2 s | 11.7 | **P4 broken:** 1,679 brief stops, of which the checker calls 250 needless. The plant was late too. Rejoins in 1,110 ms |
| `calm-rosco`: 400 in groups of one | 147; 105 ms | 2.1 s | 18.3 | 70 latched, so [TOLL-1](bugs/toll-1.md) stays open |

The library is first called about three seconds into a drill, so the steady figure for 1,000 is nearer 8 cores. That meets the limit of 10, and misses the aim of 6.
Two earlier forms failed the drill of 2,000 from overload, one with lanes and one without, at loads of 80 to 130. It still needs a run on a quiet machine.

## Rejoining

Fifty replicas with a checkpoint of 9 kB took 5.4 s to rejoin in the simulator, where the links' budget should allow 1.5. A trace showed that each fetched its checkpoint two or three times.
A joiner with an empty disk learns its law only from a whole checkpoint, which it then refuses because that library has not started. Each did so in turn, and kept the link meanwhile.

| Variant; ms at p99 | ROSCO | 9 kB |
|---|---|---|
| As it was | 1,152 | 5,421 |
| Ask for the parts forwards and backwards in turn, so that none is sent twice | 1,081 | 5,781 |
| Keep the refused checkpoint, and ask for only one part again | 1,282 | 4,022 |
| **A joiner starts the law that a neighbour has last seen** (chosen) | 522 | 2,902 |
| That, and begin each request two parts further on | 522 | 2,902 |

So a large checkpoint still misses the 2 s: see [BULKY-1](bugs/bulky-1.md).

## One thread

Each replica had a thread that watched the folder of laws, so 10,000 turbines needed 30,000 threads, and ran a machine out of process ids. A group now has one. It only polls a library's start, which may take seconds.

## Tests that changed

| Was | Is |
|---|---|
| The trial refused a library that counts in `errno` | That library is now deterministic. The trial refuses one that counts in `h_errno`, which is thread-local too |
