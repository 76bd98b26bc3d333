# LISTED-43: A step of a turbine's clock costs cycles, and can latch a stop early

**State:** open, not reached

**Found by:** a review of the project's own record ([clock-margin](../clock-margin.md), [NEW-6](new-6.md), [NEW-33](new-33.md)). It has been reproduced, as far as its test goes.

**Showed:** A step of 10 ms costs 6 to 9 cycles. After an outage of 400 ms, with a dead host and 15% loss, 4 of 2,400 turbines latched. By P6 they ride through.

**Cause:** src/core/actuator/safe_stop.cpp times the stop by the clock that stepped, and the unit must synchronize anew.

**Fix:** None yet. To try: time the stop by wakes as well.

**Test:** `tests/open_bugs/scenarios/turbines-clock-steps.toml`, for the missed cycles.

**Cost:** none
