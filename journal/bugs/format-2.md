# FORMAT-2: A held turbine drops a lower limit beside a stop, if the other limit is higher

**State:** fixed

**Found by:** an independent test of format 13 ([RAISE-3](raise-3.md)), and a second reading of the promises.

**Showed:** The answer is 409, and says that only the stop was taken. Safety needs only the higher limit to be left out.

**Cause:** The fix of [WITNESS-10](witness-10.md). A receipt can say only that all limits were left out (`omission_for` in src/core/unit/setpoint_state.cpp).

**Fix:** A held unit leaves out only the limit that would rise. Its receipt and the answer's detail say which.

**Test:** `AStopWithALimit.TakesTheLowerOfTwoAlongInAHoldWhicheverThatIs`.

**Cost:** none
