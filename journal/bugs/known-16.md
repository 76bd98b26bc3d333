# KNOWN-16: A limit beside a stop ignores `if_revision`

**State:** fixed

**Found by:** the audit.

**Showed:** A stale stop with 450 kW overwrote a newer 50 kW.

**Cause:** A stop is exempt from conditions, and so was all that came with it.

**Fix:** The gateway sends the stop alone, and then the values with their condition, under an id
that follows from the first. If they are refused, the result is `saved` with a `reason`, and the
status is 409.

**Test:** `Stops.GoAheadOfValuesThatHaveAConditionAndSayIfThoseConflict`.

**Cost:** Such a request takes two revisions.

**Attacked:** Under one id through both gateways. The stop applied once, and the limit never.
