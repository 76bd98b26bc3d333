# SHIFT-3: Each export order makes a falling ramp skip 0.5%

**State:** fixed

**Found by:** an independent test of plain use by operators and their programs.

**Showed:** A program passed on a grid limit that moved a little each second, always far below the output. With a ramp of 3,333 W/s, a tenth of rated power a minute, the target and the output fell by 10,600 W/s. docs/export-limit.md says that later changes keep the rate (T8). It showed in 2 runs of 2, and in one more with the same limit repeated. With one order the target fell by 3,333 W/s.

**Cause:** `ExportController::order_for` in src/gateway/link/export_controller.cpp starts each falling ramp from the measured output, if that is below the target. The farm aims at 0.5% under its target, so each order drops the target by that much at once.

**Fix:** If the farm is within 2% of its target, a new ramp starts from the target. That goes for `present_ramp` too, which starts it if a round comes before the order is saved.

**Test:** `ExportControl.KeepsTheRateOfAFallingRampThroughManyOrders`.

**Cost:** none
