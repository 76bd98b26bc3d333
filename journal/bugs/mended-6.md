# MENDED-6: The last gateway of three refuses a farm's curtailment, and its stop, if one turbine is already lower

**State:** fixed

**Found by:** an independent test of the fixes to tools and access.

**Showed:** Turbine 0 had 50 kW. An order of 100 kW for all got 503, and so did a stop with that limit. The others ran on at 500 kW, against O9.

**Cause:** The fix of [TRACED-4](traced-4.md) judged an order as a whole.

**Fix:** src/gateway/orders/restraint.cpp takes the part that restrains: the bare stop, or else the turbines that are curtailed. The answer gives `not_allowed` for each turbine whose limits were left.

**Test:** `AThirdGateway.TakesThePartOfAnOrderThatRestrainsWhileItIsCutOff`.

**Cost:** The trail has only the part. An Idempotency-Key stands for either the part or the whole, so a repeat gets 422 or 503 at a gateway that judges otherwise, and needs a new key. A turbine is left out if one of its two limits would rise.
