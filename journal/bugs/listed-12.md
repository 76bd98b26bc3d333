# LISTED-12: At horizon 3 a deputy carries out an order that the unit then drops, or takes again

**State:** open, not reached

**Found by:** a review of the project's own record ([format-12-review](../format-12-review.md)). It has been reproduced, as far as its test goes.

**Showed:** The turbine briefly obeys an order that is not in its unit's history at that cycle. That breaks P10 and B5.

**Cause:** src/core/actuator/actuator.cpp obeys a deputy for up to three cycles that no pair has confirmed.

**Fix:** None yet. To try: delay orders by three cycles at that horizon.

**Test:** `tests/open_bugs/unit/a_deputy_carries_out_an_order_that_is_then_dropped.py`.

**Cost:** none
