# Drills: keeping the harness out of the result

A drill shares a machine with the 1,200 processes that it judges. All figures are from 400 turbines on 40 hosts under
operator load, on a 32-core VM, in runs of 2 to 14 s.

## Cuts at the sender, delays in a relay

Sending everything through a relay would put a hop and a shared bottleneck under healthy links. So a healthy link goes
direct, a cut is one byte that the sender reads, and only degraded links are relayed.

The relays first ran unpinned, below the controllers' priority. With every link of the array relayed for a second, 37
turbines stopped. Pinned to the housekeeping cores, the same second cost 107 missed cycles and no stop. That is one run
of each. The relays were [later removed](degraded-links.md).

## "At once" took five slots

One thread needed 5.1 to 5.5 ms to kill 400 leaders, 0.6 ms to pause a host, and 3 to 4 ms to reroute a zone. Shared
among eight cores these take 1.0 to 1.5 ms, 0.3 ms, and 0.6 to 2.1 ms. The thread that fires the events wakes 50 µs late
at the median and 0.3 to 0.4 ms at p99. So an event on a few nodes is well inside a slot, and one on the entire array is
not. Faster kills made a harder test: the first one showed the two survivors of a unit taking the lead from each other,
which was then fixed.

## The supervisor stalled the controllers' cores

Resuming 400 paused leaders stopped all 400 turbines, and the checker passed the run: the *stall detector*, a thread on
each core that records when it wakes late, had seen stalls. But they were on the controllers' cores only, and began in
the very cycle of the resume.

The supervisor had a thread asleep in `waitid` for each child. A child that stops, continues or dies walks that entire
list, under one spinlock, on its own core. The threads now sleep on pidfds.

| All leaders paused for 100 ms, four times | Stalls seen | Stops |
|---|---|---|
| `waitid` | 546 | 1,509 |
| pidfd | 69; 65 | 16; 0; and 0 in three more runs |

The 16 had no stall to excuse them, and broke P4. Their records were overwritten, and their cause is not known. The
lesson of the 400 is that a stall detector excuses whatever holds a core, our own mistakes included, so
`machine_stall_gaps` deserves a look even in a run that passes.

## Wrong guesses

- That killed processes, freeing their memory on the pinned cores, caused the stops after a mass kill. Moving them to
  housekeeping cores first gave 153 and 32 needless stops, against 101 and 59 without.
- That the stall detector, waking each core every millisecond, inflated the controllers' CPU time. They took 7.8 and 7.3
  cores with it, and 7.9 and 8.4 without.

## The stall detector's threshold

It records a stall when it wakes two slots late, and dates the stall from when it was due to wake, so that a stall is
never overstated. This VM still gives 10 to 25 a second over 24 cores, most under 5 ms, and once stalled all of them on
and off for 50 ms. Memory is read only after the judged window has closed, since reading a process's memory map holds up
its page faults.
