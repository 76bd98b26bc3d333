# Stalls, shedding, and work that trouble makes

**Problem.** At 400 turbines, audits and drills broke P4 on a VM that withheld 1.5 to 3% of its CPU, and nobody had traced why. The guess was that
lateness is taken for loss, and answered with copies. That was not the main cause.

**Method.** Runs are on four cores of a 32-core VM whose other cores were compiling, so a core's speed varied up to twofold between runs. A *thief* is a thread
of the highest priority on each core, which takes a share of it in stalls of random length. "Hosts of one core" is the site of tests/open_bugs/stress. Each figure
is one run, so they show causes, and measure nothing. **No drill or audit of 400 turbines is among them.**

## Forty supervisors, one fallback core

A replica records the core of each late wake. In an audit of 400 with 586 long gaps, core 6 had 7,195 of the wakes that were over 8 ms late, from up to 31 hosts in half
a second. No other core had 200. Each supervisor had broken the tie between empty fallback cores in the same way ([SCALE-1](bugs/scale-1.md)).

| Audit, `--mix single` | Gaps that broke P4; P18 | Wakes over 8 ms late, by core |
|---|---|---|
| 60 turbines, a thief of 5% in stalls of 1.5 ms, before | 2; 17 | 367, 138, 6, 8 |
| … with fallbacks spread, and the next section's change | 0; 0 | 37, 19, 81, 30 |
| 250 turbines on 20 cores, no thief and no stall, after | 0; 0 | none |

## Replicas that are behind

A resumed replica's first wakes take 4 to 16 times as long as usual, and its lane woke it by turbine number ([STRESS-5](bugs/stress-5.md)).

| Option | Result |
|---|---|
| Give it the joiner's priority | Not built. The lane would then wake every shed replica, and those would fill the time that it leaves the kernel |
| Drop its stale frames | Not built. It would take the gap for loss, and have every frame sent twice for 30 s |
| **Count its turbine's frames in the lane, and wake it in spare time** | No cycle missed in 16 returns. Before, each cost 56 to 197 |

If all that are behind only had spare time, a full lane would keep whichever turbines it happened to be serving, and hosts would shed different ones. So the lowest keeps its turn.

## One order for a core

These are the cycles that turbines missed, of about 700, on hosts of one core that carry about 220 of their 280 ([SHED-1](bugs/shed-1.md)).

| Turbines | 0 to 59 | 60s | 70s | 80s | 90s | 100s | 110s | 120s | 130 to 189 | 190s | 200s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| each lane by itself | 0 | 18 | 78 | 2 | 80 | 0 | 38 | 177 | 0 to 28 | 7 | 150 |
| **one order** | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 2 | 4 to 14 | 32 | 41 |

With 6% of steal and 300 turbines the order was much rougher, and 61 latched. Lanes of different hosts tell each other nothing. They share a core only in tests.
A rest of a tenth of each cycle did not leave the kernel more ([SHED-2](bugs/shed-2.md)). In its one run the 140s missed nearly everything, so it was taken out.

## Do moves help?

These are drills of 80 turbines on 8 hosts for 12 s, in which three hosts return empty. Each cell has the unserved cycles, and the breaches of P4 and P7.

| Thief | Before | After the first two sections | … with no moves |
|---|---|---|---|
| 10%, stalls of 1.5 ms | 1; 0 | 10; 0 | 86; 0 |
| 20%, stalls of 2 ms | 239; 0 | 147; 0 | 444; 0 |
| 30%, stalls of 0.5 ms | 160; 31 | 49; 2, and with another seed 203; 20 | 0; 0 |

So moves help against stalls of a few slots, as they do against [one slow core](slow-cores.md), and they stay. They harm when every core is slow alike ([SCALE-2](bugs/scale-2.md)).
To send a lane home early would mend that, but a lane with little to do is on time even on a core that is 90% stolen. That was not tried, for lack of 32 cores to check `slow-core` on.

## Copies

With a host dead, the others send 70% more datagrams, or 35% more with stations. Beside a starved host, a sound one sent 34 to 38 Mbit/s in place of 25.

| Hosts of one core, no stations | Missed with all alive | … in 3 s with one dead | … in 4 s as it returned |
|---|---|---|---|
| 100 and 160 turbines | 0 | 0 | 0 |
| 190 | 0 | 4,067 | 109 |

We tried sending no copies from a wake that was over two slots late, or one slot at a station. With 175 turbines and a host dead, 5 s then missed 234, 183 and 6 cycles, in turn
with 99, 109 and 831 without it. The datagrams hardly fell. It was taken out ([LISTED-36](bugs/listed-36.md)).

Pauses of all hosts for 50 ms latched nothing at 100 to 200 turbines, before or after.

## Judging a drill under steal

At 5% of steal time, every breach of service was put down to the machine ([LISTED-58](bugs/listed-58.md)).

| Option | Result |
|---|---|
| Demand that each late node lost half its lateness, as on a quiet machine | Under thieves of 30 to 45% that explained 25 of 31 breaches, 18 of 20, 3 of 11 and 2 of 12. Tests would fail by chance |
| **Under heavy steal, leave out the cycles near time withheld from the unit's own cores** | It covered all 43 of the last three, once their runs were said to have that steal |

In a drill of 400 with 9.8% of real steal, all 270 wakes that were over 8 ms late overlapped such time. It covered half of the cycles, and 70% with the half second that is allowed
after it. So a run like that is not judged if its service falls short, and passes if it does not.

**A wrong turn.** The kernel's tick is as long as a cycle here, so `/proc/stat` showed the same load as 4% or 90%. Use `schedstat`, or a trace.
