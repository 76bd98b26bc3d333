# SIM-8: One slow link to the gateways gets setpoints refused

**State:** fixed

**Found by:** the audit.

**Showed:** With 600 ms on one host's link, a quarter to a half of all requests expired.

**Cause:** The unit's cycle was taken from whichever report came last, however old.

**Fix:** A report does not set the cycle back while another replica has just shown a later one.

**Test:** `Requests.DoNotTakeTheirExpiryFromAReplicaWhoseReportsAreSlow`.

**Cost:** None.

**Attacked:** Broke in an outage, when no other replica is deciding: the slow one set the cycle back
by its delay, which dates a stop's label. Two synchronized replicas now overrule it too
(`Stops.DoNotTakeTheirExpiryFromASlowReplicaInAnOutage`). A link with 600 ms and jitter, through two
outages, kept every promise in 8 seeds.
