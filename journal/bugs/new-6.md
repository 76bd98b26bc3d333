# NEW-6, NEW-32: A turbine whose time is stepped during a stop can misjudge that stop's age

**State:** open, tried

**Found by:** a campaign of seeds.

**Showed:** After a step of the turbine's clock, a stop latched up to a cycle early, or was held for two cycles more. Ten seeds broke P4
so, among them 238765395149631 and 3582843349371107. A forced case was wrong in the other direction: a turbine that was paused for 600 ms
while it waited released a stop after about 770 ms, with a ride-through of 500 ms.

**Cause:** Since the fix of [SIM-1](sim-1.md), a stop aged by a cycle at each wake. A step brings a wake forward, and a pause leaves wakes out.
And a wake that opened no cycle began the count of three majorities again, which the turbine's interface does not ask for.

**Fix:** All of the above is fixed. A stop is timed by the oscillator: in full after a wake that opened no cycle, and for one cycle at most
after any other. It is released only if it is young enough at the end of the cycle. A wait leaves the count of majorities alone.

Two cases remain. By its oscillator and its replicas' time, a turbine cannot tell a step forward of the oscillator
from a pause in which the replicas' time steps back. So no rule on those is exact for both.

- A step forward *during* a wait is taken for a pause. The stop can latch early, which is safe but breaks P4. Seed
  3623140155458826 does so, and `tests/bugs/sim/repro/two_clock_jumps_latch_a_young_stop.py`. Counting wakes instead was the first
  rule, and released a stop late.
  Seeds 3529561868344780 (a step of 15 ms in a wait) and 3529561868355916 (a step of 494 ms in the wait that another step began)
  do so too. They latch 20 and 10 ms earlier than without that step.
- A pause in an *opened* cycle counts only through the cycle numbers. If the replicas' time also steps back during that stop, it can be
  released late, by the smaller of the pause and the step. That was so before, too.

**Test:** `ASteppedTurbine.RidesThroughForExactlyAsLongAsAnyOther`, `AWaitingTurbine.CannotRideThroughAStopThatGrewOldWhileItSlept`, two in
`RideThroughTest`, and `tests/bugs/sim/repro/stop_latches_early_after_a_clock_step.sh`, which now passes. To the turbine, the first remaining
case is the very input of the second of those tests. The other has no test of its own.

**Cost:** The turbine's interface has a new rule for a stop's age. The example turbine follows it.
