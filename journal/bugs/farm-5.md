# FARM-5: An older order with the same limit and a slower ramp takes the farm back up

**State:** fixed

**Found by:** the audit.

**Showed:** A gateway that had missed the faster order took the farm to 3 MW under a limit of 1 MW.

**Cause:** An order was recognized by the value of its share.

**Fix:** The ordinals of [FARM-2](farm-2.md). Allowances carry them too.

**Test:** `ExportLimit.IsNotTakenUpAnOlderRampToTheSameLimit`.

**Cost:** None. It needs format 11.

**Attacked:** It held in the 80 drawn runs of [FARM-3](farm-3.md), in which half of the earlier orders ramped
at 0.1 MW/min.
