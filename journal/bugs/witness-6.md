# WITNESS-6, RECORD-2: The repeat by id of a bulk order names a false common start, and calls nothing late

**State:** open, not reached

**Found by:** an independent test of orders, holds and the export limit.

**Showed:** Gateway 0 could not send to two units. The same body, 0.2 s later at gateway 1, got 200 with `start_cycle` 282. Six turbines had started in 262 or 263, two in 282, and none was `late`. O4 promises one cycle at all turbines, or `late`.

**Cause:** Each gateway chooses its own start (`choose_start` in src/gateway/link/gateway.cpp). Only keyed results are corrected for an earlier one. The judge's `starts_when_named` skips bodies with an id.

**Fix:** None yet. To try: derive a labelled order's start from its expiry, for curtailments, parameters and restarts too.

**Test:** `tests/open_bugs/cluster/a_repeat_by_id_names_another_common_start.py`.

**Cost:** none
