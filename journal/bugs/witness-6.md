# WITNESS-6, RECORD-2: The repeat by id of a bulk order names a false common start

**State:** fixed

**Found by:** an independent test of the gateways' orders and holds, on real processes. A check of clients' requests found it too.

**Showed:** Six turbines started in cycle 262 or 263, and two in 282. The repeat at the other gateway named 282, and called none late.

**Cause:** Each gateway chooses its own start, and only keyed results were corrected for an earlier one. The judge skipped orders with an id.

**Fix:** The result names the earliest start at any unit that is in step, and the others are late by that. The judge's exception is gone. Deriving the start from the expiry was rejected: a client may choose a short expiry, and the start would then be past even on a first attempt.

**Test:** `Requests.ThatAreRepeatedNameTheStartOfTheirFirstAttempt`, and `starts_when_named` in the judge.

**Cost:** none
