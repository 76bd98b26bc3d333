# NEW-233: A law rollout forgets a trip from before the raise of the format, at a gateway that has started since

**State:** open, not reached

**Found by:** review

**Showed:** A law tripped a turbine in an unfinished upgrade. The format was raised, and the gateways restarted. The repeat of the rollout
switched a second turbine. It still stops at the next trip.

**Cause:** A unit dates only its last change, and the date of its law was only in the gateways' memory.

**Fix:** None beyond [NEW-232](new-232.md). A date of its own for the law needs room in the proposal, which has none. To count every trip,
whatever its date, would stop the way back to the old law at the very turbine that has tripped.

**Test:** `tests/bugs/site/repro/rollout_forgets_a_trip_at_a_gateway_that_started_after_the_raise.py`, as an expected failure.

**Cost:** None.
