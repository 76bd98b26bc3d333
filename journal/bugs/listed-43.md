# LISTED-43: A step of a turbine's clock costs cycles, and can latch a stop early

**State:** open, tried

**Found by:** a review of the project's own record ([clock-margin](../clock-margin.md), [NEW-6](new-6.md), [NEW-33](new-33.md)). It has been reproduced, as far as its test goes.

**Showed:** A step of 10 ms costs 6 to 9 cycles. After an outage of 400 ms, with a dead host and 15% loss, 4 of 2,400 turbines latched. By P6 they ride through.

**Cause:** A turbine cannot tell a step of its oscillator from a pause, so it opens a cycle that its replicas have not reached. It then listens for three cycles before it steps back, and never opens a cycle twice.

**Fix:** None was built, as none would end it. The first wake after the step looks like a late one, and its cycle is lost. Stepping back at once, on one reading, would lose the next too, and the replicas' proofs rest on no clock stepping that fast (`recent_cycles` in src/core/clock/array_clock.cpp). P4 is about a replica, and P6 has a turbine with a failed clock stop. To time a stop by wakes as well was the rule before [NEW-6](new-6.md): it released a stop 770 ms old, after a pause. No rule is exact for both, so the stop latches early rather than being released late. The four that latched under loss had not had three pairs in a row within the ride-through, which P6 demands.

**Test:** `tests/open_bugs/scenarios/turbines-clock-steps.toml`, for the missed cycles.

**Cost:** none
