# LISTED-12: At horizon 3 a deputy carries out an order that the unit then drops, or takes again

**State:** fixed

**Found by:** a review of the project's own record ([format-12-review](../format-12-review.md)). It has been reproduced, as far as its test goes.

**Showed:** The turbine briefly obeys an order that is not in its unit's history at that cycle. That breaks P10 and B5.

**Cause:** src/core/actuator/actuator.cpp obeys a deputy for up to three cycles that no pair has confirmed.

**Fix:** From format 13, a unit with deputies starts each revision, switch of law and end of a hold as many cycles later as the horizon is long. A lone vote is obeyed in that cycle only if a pair has had the order. [The design](../one-survivor.md#orders-and-deputies).

**Test:** `Setpoints.ThatADeputyHasCarriedOutAreNeverDropped` and `Dispatch.ToALargeFarmStartsInOneCycleWithDeputiesToo`.

**Cost:** At horizon 3 every order, a stop too, starts 30 ms later, and is answered as much later. A lock still reaches the turbine at once. Sites without deputies pay nothing.
