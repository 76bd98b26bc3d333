# ACCESS-13, ORDERS-26: A forced cold start is missing from its turbine's trail

**State:** fixed

**Found by:** the audit.

**Showed:** Its entry named no turbine, version or values.

**Cause:** The route left the auditing to the router.

**Fix:** It is audited before it is sent, with the turbine, the last values that the gateway knew,
and those that were accepted.

**Test:** `IdempotencyKeys.AForcedColdStartIsInItsTurbinesTrailWithTheValuesThatWereAccepted`.

**Cost:** None.

**Attacked:** The gateway was lost with its disk as the order left. The other had the entry, with
the turbine and the values.
