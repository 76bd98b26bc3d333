# Safety on machines that are always late

The model checks only agreement, and the simulator gave each process its own core. The one wrong command ever seen came
from the glue around agreement, in a real cold start. So the campaign's scenarios were run again with every replica held
up at random: for up to 1 to 30 ms, at some wakes or all, sometimes between two sends, and from the cold start on. In
the first 300 seeds units changed leader 88,261 times and cold-started 1,466 times.

About 4,900 seeds broke P3 once. A late replica missed its slots for reporting, so a gateway showed revision 61 as the
newest, and the engineer forced a cold start from it. The proposer then got that replica's promise with revision 77, too
late for its Prepare, and a tenth of a second later cold-started from 61 without that replica. Now any promise with a
newer revision voids the engineer's order. A replica that stays silent still cannot: that is the risk of a forced cold
start.

P1, P2 and P7's safety rules never broke. 28 seeds broke P5's rule that a bad clock is noticed within three cycles,
which a replica that sleeps through them cannot keep. The permanent test records the overload as a fault, so the checker
knows that.

A harsher search added clock steps, lost memory and cuts every few cycles, and in half the seeds an engineer who at once
forces every blocked cold start: 8,634 seeds and 210,973 cold starts. Eleven of those with the engineer lost a saved
setpoint, and none without. One broke P1: the plant restarted amid faults in all four clocks, took an earlier time from
its replicas, and sampled cycle 301 after 335. We left that at first, because making a new plant wait out the second
that it may not have saved lengthens every restart. It was fixed later, by [the lease](time.md#the-cold-start).

A wrong guess: that a burst of queued frames could overflow the outbox or the log entries. Frames are only stored as
they arrive, so one advance sends at most 20 frames, where there is room for 24, however many are waiting.

## On real cores

An hour's soak of 250 turbines on 8 cores, whose VM then slowed to half its speed, broke P1, P4 and P7. The P1 was
[a gateway's wrong answer](cpu.md#after-round-2-1200-do-not-fit), and is fixed. That run's records were not kept, so its
P7 could have been a replica voting too early, which no overload may cause. So we made the same thing happen: 228
turbines under the soak's faults for three minutes, while every other 7 s a real-time thread on each core took 20 to 40%
of it, in pieces too short for the stall detector to see. 80% of cycles were missed, and there were 2,301 stops.

P1, P2, P3, P5 and P6 held. P4 broke, as it must without CPU. So did P7, 2,990 times, and we listed them all: 2,986 were
cycles missed while a replica was rejoining, and 4 were replicas slow to reintegrate. None was of safety. Without those
threads, the same array passed (two minutes, 37 missed per million).

The soak also showed a leader standing down every three cycles at a stopped turbine, on feedback that could no longer
change. That cost nothing but noise, and is fixed.
