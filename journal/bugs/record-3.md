# RECORD-3: A gateway shows a lower revision than it has just acknowledged for a key

**State:** open, not reached

**Found by:** an independent check of clients' requests against the promises.

**Showed:** A keyed limit was saved at gateway 0. Gateway 1 answered its repeat with revision 1 and 300 kW, and then showed revision 0 and 500 kW as current. By S2 a gateway never shows a lower revision than it has acknowledged.

**Cause:** src/gateway/orders/routes.cpp replays the other gateway's answer, and does not tell `ArrayView` of that revision. The judge's `revisions_shown_never_fall` skips replays.

**Fix:** None yet. To try: keep the highest replayed revision of each generation, and leave out setpoints below it.

**Test:** `tests/open_bugs/record/status_falls_below_replayed_answer.py`.

**Cost:** none
