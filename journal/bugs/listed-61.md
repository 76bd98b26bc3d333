# LISTED-61: The witness's oracle follows no latch, law or parameter, and CI lacks the trials

**State:** open, tried

**Found by:** a review of the project's own record ([simulated-gateways](../simulated-gateways.md), [witness](../witness.md)). It rests on that record, and has not been reproduced since.

**Showed:** Whole gateways never meet a move, stage or upgrade in the simulator. CI has no audit with two networks or PLCs. The search that found [LISTED-1](listed-1.md) was not kept. That hides breaches of P16, P17, N3 and R2.

**Cause:** src/lab/sim/witness_oracle.cpp follows only locks, stops and limits.

**Fix:** In part. CI searches histories on the real `Witness`, with latches, laws, parameters and shares, in both formats. It has short audits with two networks and stations, with PLCs, and with a library. What remains: whole gateways meet no move, stage or upgrade in the simulator, and CI runs only some of the trials.

**Test:** `tests/open_bugs/unit/whole_gateways_are_not_simulated_through_maintenance.py` shows that the simulator refuses such a scenario. The trials are [LISTED-65](listed-65.md)'s case. The fixed part is `RandomHistories.*`, `system.PromisesHoldOnTwoNetworksWithStations`, `system.PromisesHoldBehindPlcs` and `system.PromisesHoldUnderALibrary`.

**Cost:** About a minute of CI.
