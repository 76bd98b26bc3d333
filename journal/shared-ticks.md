# Shared ticks, and how many turbines a machine carries

**Problem.** The skeleton took 5.7 cores for 400 turbines, where an earlier sketch of the same wakes and
datagrams had taken 1.9 to 2.7. At 1,200 it missed 71% of its cycles, and Tidal did not start.

**What it was.** Every replica reckons its slots on a clock of its own, so each wake was a timer interrupt
of its own, and in a VM setting and taking one is dear. In the sketch all shared one clock. Real-time
threads get no timer slack from the kernel, so the shell now rounds a sleep up to the next half slot.

| Cores at 400, three runs on one 32-core AMD VM | Skeleton | Controllers |
|---|---|---|
| as it was | 5.34, 5.31, 4.75 | |
| the skeleton linked like the controller, and no timer set for the past | 5.21, 4.82, 4.91 | 8.33, 7.55, 7.92 |
| waking on ticks of 500 µs | 3.70, 3.33, 3.53 | 7.32, 6.62, 6.74 |
| no ticks, and 25 cores for replicas instead of 22 (not kept) | | 8.87, 8.34, 8.19 |

On another such VM, `66bb2ba` took 9.38, 9.07 and 8.38 cores, and `1eb2dae`, with ticks, 7.76, 8.12 and 7.14.
Both missed nothing for 2,400 leader kills and 2,400 pauses, three times each.

**We nearly threw it away.** The first trial was on an 8-core VM with a newer processor. Interrupts fell to a
quarter, and the cost did not move. On the 32-core machine the profile, which is flat, did not point to it either.

**The price.**
- A task may start half a slot late. At 400 turbines that cost no cycle. At 800, where cores are seldom idle and
  ticks save little, two runs of three passed without them and none with them. We chose for 400.
- The floor fell further than we did, so our ratio to it went from 1.7 to 2.0, and now misses its target.
- 40 turbines have nobody to share a tick with, so each now costs a quarter more than one of 400.

**Why 1,200 do not start.** They do not fit. A turbine's controllers take 0.02 of a core, so 1,200 need 24, and
their plant 4.5. They have 22 and 4, of which the kernel lets real-time threads use 95%. Trouble begins at about
three quarters of that, because lateness makes work: a late input costs a second wake and an interrupt between cores,
and a later one a takeover. That is how the skeleton went from no misses at 800 to 34% at 1,000 on one VM. What is
left of our cost is [cold memory](cold-wakes.md).

**Also found.** Two overloaded drills on 8 cores broke P1: a command was accepted "though nobody had released the
stop". In each of the five cases traced somebody had, but was told another stop, one that began after the request's own
start cycle. The restart had taken a second, and been retried through another gateway. That one was answered for the first
attempt, and named the stop that it saw latched by then. So an operator could think a turbine released that was not. A retry
is no longer told a stop that it did not name itself.
