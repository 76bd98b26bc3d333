# ORDERS-14: A keyed stop that expires is unknown for good

**State:** fixed

**Found by:** the audit.

**Showed:** Twenty repeats were all `unknown`, and the turbine ran.

**Cause:** A stop's claim was never marked as shared, so every refusal was weakened.

**Fix:** The claim is shared like any other ([KNOWN-5](known-5.md)), and the stop is reissued
([KNOWN-6](known-6.md)).

**Test:** `IdempotencyKeys.AStopThatExpiresIsIssuedAgainAndInTheEndRefused`.

**Cost:** None beyond theirs.

**Attacked:** Three gateways, of which the first died once it had sent the stop. Both others
reissued it under the same ids and expiries.

Its script could often not be set up. It paused two hosts by number, and a leader on the third proposed the stop before it
expired, which rightly stood when the others woke. It now pauses the leader and one follower.
