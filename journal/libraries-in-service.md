# DISCON libraries in service

**Problem.** [The host](law-host.md) could run a library, but no replica used it. A site must be able to add one while its
turbines run. A library takes 30 ms to start, which is three cycles, and a replica with an empty disk does not even know which to start.

## What names a law

| Option | |
|---|---|
| The library and its inputs, with the system's libraries named by build id | The first security update of libc on one host keeps its replicas out, and the second host can then not be drained. |
| **Copies of the system's libraries too** (chosen) | 6.8 MB for ROSCO. Hosts need no libgfortran. The dynamic linker is still the host's, so a new Debian release needs a new install. |

The first host copied each file into sealed memory and took its SHA-256. In service that would have been 6.8 MB for each replica. So an installed
law was opened where it lay, and checked with XXH3. The hash guards against accidents only: whoever can write to that folder can install any code anyway.

That left a hole. A second `cp -r` of the same law onto a host broke its running libraries for good, because truncating a file discards even the
private pages mapped from it. Other bytes that were written in place simply ran, under the old fingerprint.

| Remedy | |
|---|---|
| Watch the time of modification or of change | `cp -a` sets the first back, and a `touch` or a `chown -R` on every host would stop the farm. |
| A mark in a private page of each file, and its hash again after any change (until c004ab65) | No false alarm, but the wrong bytes ran for up to a second before the next look. |
| **Seal the files in memory, and hash what was sealed, once for each host** (chosen) | Nothing is left to notice. It costs 6.8 MB for each host, now that [its replicas share one start](#one-start-for-each-host). |

## When a replica starts it

A replica reports every library that is installed, and starts only one that it wants: the one that its disk, a checkpoint, a base or an order
names. Until that has started, the replica is not ready for the switch, takes no checkpoint, and votes for no base. No frame changed.

I rejected reporting only the libraries that have started. A cold start would then take a slow library for a missing one, and a spare would be
refused for lacking a law that nobody had told it to start.

**What went wrong.** I first checked readiness when an order arrived. An order that came in the second between `law install` and a replica's next
look at the folder passed, since an unknown law has nothing to prepare. The unit then switched before the library had started, replicas dropped out, and
the turbine latched a stop, in two runs of two. Readiness is now checked in every cycle in which the switch is wanted. `tests/law/slow_start_test.cpp` has the case.

A library whose process was killed is started again blank. Two replicas that did that together would agree with each other, so such a library
is not stepped until the replica has restored it.

## One start for each host

**Problem.** A drill of 400 turbines took 15 s or more to start, and then most of them latched. A start-up took 67 ms on a busy machine. By `perf`, 88% of that was in
ROSCO and its own copies of the system's libraries, chiefly Fortran's string routines, as it parsed its settings. The kernel had 9%, the dynamic linker 2% and hashing 0.2%, though that benchmark
hashes once for all its starts. The starts ran at ordinary priority on the six cores that gateways use, so 1,200 of them needed 13 s.

| Option | |
|---|---|
| Make our part faster | It is a tenth of the time. |
| Start on the real-time cores too | Not built. Those are two thirds busy, and a real host has no such store of cores. |
| Save an image of the memory after start-up, and load that | Not built. It keeps the exec and the linking, loses what libc holds for the thread, and the sealed files would still need an owner. |
| **The supervisor starts a template, which forks for each replica** (chosen) | A copy is exact. Replicas still share no process that steps, and need neither template nor supervisor once they have their copy. |

Hosts that share a machine each have their own template, and it ends with its last copy. So in a drill a returning host still pays for a start.

`tidal drill bench/scenarios/rosco-faults.toml`, at c004ab65 and 236e9f59 in turn, on a 32-core AMD EPYC VM that ran nothing else. The later commit also has
some changes to lanes and drills that were not measured apart.

| | Before | After |
|---|---|---|
| **200 turbines:** withheld, s | 42.0; 0.2; 0.4 | 5.9; 0.4; 0.5 |
| Start, s | 6.9; 4.8; 5.6 | 0.7; 0.6; 0.6 |
| Unserved per million | 897; 960; 912 | 0; 0; 0 |
| Reintegrated, p99, s | 2.19; 1.69; 1.79 | 0.22; 0.21; 0.21 |
| **400 turbines:** withheld, s | 51.3; 0.6; 0.8 | 11.3; 1.8; 0.4 |
| Start, s | 15.4; 16.8; 17.8 | 1.4; 1.2; 1.6 |
| Unserved per million | 653,442; 469,778; 605,710 | 2,564; 313; 29 |
| Missed for each leader fault | 3.94; 3.90; 1.23 | 0.25; 0.00; 0.00 |
| Latched stops | 388; 265; 352 | 1; 0; 0 |
| Reintegrated, p99, s | 11.0; 10.4; 9.5 | 0.84; 0.62; 0.58 |

**What the fork broke.** A library that mapped shared memory at start-up had one page in common with every other turbine on its host. That call is now refused.
A template that was paused was never replaced; now it is, once a request has lain unread for 30 s. A bit that flips in a template goes into every later copy.
Those are outvoted, but restarting the replica no longer heals it, and that is not mended.

**Two guesses that were not borne out.**

- When a replica was killed, its library freed its memory at a priority above all replicas. I took that for the way in which kills disturbed other turbines, and a copy now leaves
  real time first. With 60 turbines on six cores and every leader killed four times, three runs missed 0, 1 and 17 cycles without that change, and 15, 0 and 24 with it.
  Rejoining took 0.98, 0.96 and 0.64 s without, and 0.58, 0.44 and 0.39 with. It stays, as the rule for every other real-time process here.
- Replicas were still late by 30 to 90 ms while not on the run queue, and I suspected the kernel's locks that forks share. A trace of every uninterruptible sleep showed none in a library.

**What is left at 400.** The late replicas are of the highest turbines, which lanes shed first, and it happens with no fault too. By arithmetic, two lanes keep a core about two thirds busy,
so the guardian overloads it by bringing a third from a core that has stalled. In 77743a8e a lane waits two cycles before it goes to a core that it would fill past 80%:

| 400 turbines, `rosco-faults` | 4dc06493 | With that wait |
|---|---|---|
| Withheld, s | 17.8; 1.3; 0.5 | 11.2; 0.3; 3.1 |
| Replicas moved | 10,200; 4,500; 2,520 | 1,440; 60; 1,080 |
| Unserved per million | 84,945; 2,075; 1,011 | 28,887; 123; 295 |
| Latched stops | 43; 1; 1 | 15; 0; 0 |

It is better in each pair, though two of its runs had the quieter machine, and every run still broke P4 and P7. It is taken out again, because it changes how every array
meets a stall and was tried on this one only. [A later trace](busy-or-stalled.md) showed that moves are only a part of [ROSCO-1](bugs/rosco-1.md).

## Who runs first

A lane wakes its replicas and yields, and expects their answers when it gets the core back. So the host runs on its replica's core, one priority above
it. The wake that asks for a call returns with the answer: two switches, and the replica never sleeps.

A call that hangs at that priority would hold the core. So the host set a timer for each call ([now only after a hang](#no-timer-for-most-calls)), and pauses after 125 µs. The replica then
moves it below all other replicas, and wakes it for 125 µs at a time until the budget is spent. Because a late call delays nobody else, the budget can be
2 ms and not half a slot, so page faults and a stalled machine trip no turbine.

In two runs on four cores, 12 of 24 turbines were switched together to a library that hangs. Each missed 7 to 23 cycles and stopped as `overran`. The
other 12 ran ROSCO, and missed none. In the first run, the 24 library processes of one host were killed: no cycle was missed, and all replicas were back within 2 s.

## What it costs

`tidal up --turbines 36 --hosts 3` on four cores of an AMD EPYC virtual machine, which compilers kept at a load of 60 to 90, also on those cores.
The array was switched between the two laws three times. These are µs for each replica and cycle over 4 s, from `/proc/PID/task/*/schedstat`.

| | Replica | Lanes | Library's host | Together | Ratio |
|---|---|---|---|---|---|
| The shipped law | 29 to 33 | 18 to 26 | | 59, 48, 53 | |
| ROSCO, before the changes below | 36 to 38 | 21 to 22 | 54 to 59 | 112, 116, 118 | 1.9, 2.4, 2.2 |
| The shipped law, in a later run at a load of 70 to 100 | 27 to 29 | 22 to 23 | | 51, 52, 49 | |
| ROSCO in that run, with the changes | 34 to 40 | 23 to 26 | 56 to 66 | 132, 113, 125 | 2.6, 2.2, 2.5 |

On the quiet 32-core VM, 400 turbines took 1.69, 1.41 and 1.76 times the shipped law's CPU at 236e9f59. Before that, 200 had taken 1.42, 1.27 and 1.43.

**The aim of 1.5 is missed.** On the four cores the load varied more between runs than any change gained, so the variants ran side by side in one array, on five turbines
each, at a load of 140. The host's µs in three spans:

| Variant | |
|---|---|
| Compare each written page with its copy | 88, 95, 99 |
| Read the copy only where it is not zero | 88, 95, 97 |
| That, and prefetch every line before the call | 85, 92, 94 |
| That, but only the lines that are not zero | 83, 88, 90 |
| **That, and prefetch the next page during the scan** (chosen) | 74, 79, 80 |
| That, without the timer | 55, 57, 58 |

I guessed that halving the bytes read would halve the scan. Alone it gained nothing: the cost is in waiting for each page's first lines. I also guessed
a microsecond for the timer, and it takes 17 to 22, probably because this machine's hypervisor traps the setting of one. It stays. Without it a hang is found at the
kernel's next tick, 4 ms later, and a few libraries that hang together would stop their neighbours' turbines. Even then the ratio would be about 1.8.

Forks made more variants possible. These ran side by side too, on 30 replicas each, in a drill of 60 turbines whose ratio was about 1.65:

| Variant | |
|---|---|
| As it is | 50, 55, 55 |
| Compare with the template's copies of the pages, which all its forks share | 50, 54, 53 |
| Prefetch for the scan past the caches | 49, 54, 54 |
| No prefetch before the call | 56, 59, 59 |
| No timer | 37, 40, 39 |

Only dropping the timer would reach 1.5, and none was kept. Nor is there a page to stop scanning: when all 21 were protected again, ROSCO soon wrote each of them.

The rest is cold memory: 21 pages, their copies and their page tables, for each replica. One host for all the replicas of a lane would keep
those warm and need one timer for a batch. It took 16 to 20 µs for a step [in a benchmark](law-host.md#what-it-costs), which might just meet the aim. It is not
built, because replicas would then share a process that can fail.

## No timer for most calls

A hang now waits for the kernel's next tick, which a timer of CPU time delivers for nothing. The call then has half a millisecond more. If it pauses, its replica raises a `HangAlert` in memory that the machine's
replicas share, and for 200 ms all calls are timed as before. So libraries that hang together cost a core one tick, and not one each. Every call is still timed where a tick is over two fifths of the cycle.
I rejected timing the calls of any wake that is late, which needs nothing shared, because lateness would then add work.

These are medians in µs for a cold step and digest. Ninety hosts of ROSCO took turns on one core of a busy machine, with the variants side by side, twice:

| Variant | | Kept |
|---|---|---|
| A timer for each call | 73; 73 | |
| None | 52; 50 | yes |
| None, and a comparison of words without branches | 53; 51 | no |
| That, with AVX2 for the lines of zeros | 53; 51 | no |
| That without branches, fetching two pages ahead and into the outer caches | 49; 47 | the fetching |
| That without branches, never reading a line that was zeros, which is wrong and only a bound | 45; 43 | no |

On a quiet 32-core VM, 400 turbines for 10 s without faults took these controller cores, in turn at c3fac76a:

| | Cores | Ratio | Unserved per million |
|---|---|---|---|
| The shipped law | 8.2; 7.9 | | 0; 0 |
| ROSCO, a timer for each call | 14.7; 15.5 | 1.79; 1.95 | 0; 1,488 |
| ROSCO, with the alert | 12.6; 13.8 | 1.53; 1.74 | 0; 0 |

A third pair, with 14 and 4 s withheld, gave 8.5 and 12.7. **The aim of 1.5 is still missed.** The alert was raised nine or ten times in each run with no hang, so up to a fifth of the calls were still timed.
By `perf`, the host now takes 18% of a lane's core: 8 to fetch and scan its pages, 4 in the kernel, 4 in ROSCO and its libraries, and 2 in the rest of the host.

**Two wrong turns.** The first form gained only 3 to 8%. It timed every call until its host had seen a tick, as proof that ticks work. I blamed false alerts, but a count showed none.
A tick of 4 ms and a cycle of 10 keep step, so most hosts probably never met one. And I had expected page faults or system calls in the profile. There are only the two switches, and cold memory.

**What it costs when many hang together.** In drills on four cores of a shared VM, 12 of 24 turbines were switched together to a library that hangs. With a timer for each call, the other 12 missed no cycle at the hang in three runs.
With the alert, they missed none in one run, and in another all missed seven or eight and stopped briefly. A third was spoilt by a stall of the machine. We think that the guardian had demoted each waiting replica before it could raise the alert.
So a call without a timer now marks its core, and the next caller there raises the alert if the mark still stands. A joiner's calls are always timed.
In eight runs since, with 0.2 to 5.7 s withheld, none of the other 12 stopped. **But in four of those, some missed one cycle at the hang, or two in one run.** That is the price of the tick. The figures for 400 turbines are from before this mark.
