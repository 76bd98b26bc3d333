# NEW-312: A gateway that starts late after a power cut may still misdate a stop from before its start

**State:** open, not reached

**Found by:** review of [NEW-253](new-253.md).

**Showed:** The array came back, a stop latched, and a gateway then started with its wall clock behind. It dated the stop's cycle up to an hour
ahead. By reading, a gateway with a right clock may do so for a stop from more than 25 minutes before its start. That breaks A5.

**Cause:** The gateway did not see where the cycles leapt. It counts a cycle back from its start only if that must be right, and never to before its own
last run, which by a clock that is behind was a moment ago.

**Fix:** None beyond that of NEW-253. To count back further would misdate the stops from before the leap. It would take the other gateways' anchors,
which they do not share.

**Test:** `tests/bugs/promises/repro/stop_is_misdated_by_a_late_gateway_whose_clock_is_behind.py`, as an expected failure.

**Cost:** None.
