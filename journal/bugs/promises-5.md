# PROMISES-5: A keyed change applies twice after one gateway loses its disk

**State:** fixed

**Showed:** A keyed change was saved through an isolated gateway, which then got a new disk. The
repeat was saved again.

**Cause:** Once reconnected, the gateways took their ledgers for complete.

**Fix:** Reports show the unit's record of the last isolated use. If no claim explains it, gateways
claim no key for that turbine until its hour is over. This covers an older disk as well as an empty
one. A claim that survived can pass for the lost one only if the same gateway made it for the same
turbine less than a request's lifetime earlier.

**Test:** `Requests.WithAKeyAreNotClaimedForAnHourAfterAUseWhoseClaimIsLost`.

**Cost:** Format 11. After such a loss, new keyed changes that name that turbine are `key_unchecked`
for up to an hour.
