# NEW-18: A replica's clock fault soon after the turbine's can cost five cycles

**State:** open, not reached

**Showed:** Seed 3582843349381208 breaks P4, alone of 20,000 in this way. The turbine's clock had a
fault, and 120 ms later one replica's had. The other two were each unsynchronized for a cycle or
two, and the turbine made a stop that was ridden through.

**Cause:** Not traced. The same scenario passes at e275f5e0, so the stricter proof of
[SIM-4](sim-4.md) may have a part.

**Fix:** None yet.

**Test:** `tests/bugs/sim/repro/one_clock_fault_after_a_turbines_costs_five_cycles.sh`, as an
expected failure.

**Cost:** none
