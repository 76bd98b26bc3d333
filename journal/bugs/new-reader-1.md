# NEW-READER-1: After a clock step, a stop can latch one cycle before its ride-through is over

**State:** open, not reached

**Showed:** Seed 238765395149631 breaks P4. With a ride-through of 100 ms, a stop latched 8 ms early. That is the safe direction: the
turbine stays stopped until it is restarted. The checker had been widened to pass this seed, and is [strict again](../bugs-changed-tests.md).

**Cause:** Since the fix of [SIM-1](sim-1.md), a stop ages by a cycle at each wake. A step of the turbine's clock brings one wake forward.

**Fix:** None yet. The stop should age by the oscillator's time, and not by a count of wakes. That changes the turbine's interface.

**Test:** `tests/bugs/sim/repro/stop_latches_early_after_a_clock_step.sh`, as an expected failure.

**Cost:** none
