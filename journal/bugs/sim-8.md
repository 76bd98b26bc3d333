# SIM-8: One slow link to the gateways gets setpoints refused

**State:** fixed

**Showed:** With 600 ms on one host's link, a quarter to a half of all requests expired.

**Cause:** The unit's cycle was taken from whichever report came last, however old.

**Fix:** A report does not set the cycle back while another replica has just shown a later one.

**Test:** `Requests.DoNotTakeTheirExpiryFromAReplicaWhoseReportsAreSlow`.

**Cost:** None.
