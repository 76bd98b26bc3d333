# TALLY-1: A stop whose limits were left out reports the default limits as the previous ones

**State:** fixed

**Found by:** an independent test of the clients' record, with three gateways whose links were cut.

**Showed:** A turbine was limited to 100 kW and 0.8 rad/s. A gateway that was cut off from the other two got an operator's stop with higher limits, and rightly took only the stop. Its answer said that it had left the limits as they were, and gave `previous` as 500 kW and 1.204 rad/s. So a client that trusts it, or uses it to undo the order, has the wrong limits. That breaks O7. It showed in two runs of two, and for five orders under random load, with and without an idempotency key.

**Cause:** `answer_to_whole` in src/gateway/orders/restraint.cpp parses the answer to the bare stop, whose `previous` has only `run`. `values_from` in src/gateway/orders/setpoints.cpp fills the other fields with defaults. The result is then written again for the whole order, which names those fields.

**Fix:** The answer's `previous` names only `run`, as the answer to the bare stop did.

**Test:** `AStopWhoseLimitsAreLeftOut.NamesNoPreviousLimit`.

**Cost:** none
