# NEW-32: Two forward jumps of a turbine's clock latch a stop that could be ridden through

**State:** open, not reached

**Showed:** Seed 3623140155458826 breaks P4. The turbine is in a stop for lack of a majority, and
waits to open a cycle after its clock has jumped ahead. The clock then jumps by 650 ms more, and the
stop latches when it is 230 ms old.

**Cause:** By reading: while it opens no cycle, a turbine times a stop by its oscillator, and cannot
tell a jump from a long sleep (`TurbineNode::advance`). The checker goes by true time.

**Fix:** None yet. The turbine errs on the safe side, so it may be the checker that should give way.

**Test:** `tests/bugs/sim/repro/two_clock_jumps_latch_a_young_stop.py`, as an expected failure.

**Cost:** none
