# PROMISES-5: A keyed change applies twice after one gateway loses its disk

**State:** fixed

**Found by:** the audit.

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

**Attacked:** Broke in three ways, each of which let the key be claimed again. The unit had been
silent for 0.4 s: an old report now counts. The gateway had never heard the unit: that turbine is
now sent nothing that can apply but a bare stop, and its claim explains no use. A power cut had
added an hour to the cycles: the hour now begins anew with a cold start, for a use that seems up to
a day old, which covers 23 power cuts. So that an expired claim does not pass for a lost one, each
gateway writes how far its claims reach, every half hour, and keeps that for a week. See
`ALostClaim.*` and `IdempotencyKeys.AClaimThatHasExpiredIsNotTakenForALostOneAfterAPowerCut`. The
cost is that a keyed change is `unknown` at a turbine that its gateway has not heard since it
started.
