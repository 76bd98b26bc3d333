# NEW-33: A replica's clock fault stops a turbine whose own clock is still twice the bound away, and the checker counts one failure

**State:** open, tried

**Showed:** A turbine's clock jumps by about 500 µs while its links are too slow to correct it. Within
three cycles of their recovery, a replica's clock fails. The turbine makes a stop that is ridden
through, and the checker says that P4 broke.

**Cause:** Two of the unit's four clocks are then out of bound, so P5 silences the other two replicas
until they have stepped to the turbine, which can take three cycles. The checker counts the turbine
as back one cycle after its links are, but it needs three more to begin slewing.

**Fix:** The slew of [NEW-18](new-18.md) took such runs from 16 in 1,000 to 4 in 5,000. Longer steps
did not help. The checker could count the turbine as lost until its clock is within the bound.

**Test:** `tests/bugs/sim/repro/two_clocks_out_of_bound_count_as_one_failure.py`, as an expected failure.

**Cost:** none
