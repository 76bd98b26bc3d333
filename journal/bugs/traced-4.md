# TRACED-4: A gateway that knows it is behind honours a revoked token

**State:** fixed

**Found by:** an independent test of suspected losses.

**Showed:** A firewall dropped calls to one gateway's link port. It showed its peers `in_touch` and itself `catching_up`, yet a token whose revocation was `saved` a minute earlier started a turbine there. C3 excepts only a gateway that has lost the others.

**Cause:** `ReplicationStatus::update` in src/gateway/store/replication.cpp never leaves `current`. Entries are only pushed, so the gateway can fetch none.

**Fix:** A gateway among three or more must have shown within the last 3 s that it holds all that was saved. It may do without one silent gateway, but [only if none of the rest has restarted](../silent-gateways.md) since that one was heard, as an old disk looks like a good one. Otherwise sessions and tokens get 503 for all but stops, locks, lower limits, revocations, and the logins and viewers' reads that those need. The router refuses by default, so a new route is covered. Carrying entries in replies would have mended only a cut in one direction.

From format 13 such a gateway has the unit leave the limits out of a stop with an id, wherever one would rise. A ramp that it takes with a lower export limit is for that order alone, and later orders keep the rate before it.

**Test:** `ASilentGateway.VouchesForNoTokenWhateverDiskAnotherComesBackWith`, `AThirdGateway.StartsNothingForATokenWhoseRevocationAnOldDiskHasUndone`, `AThirdGateway.StartsNothingForATokenWhoseRevocationHasLostBothCopies`, `AThirdGateway.StartsNothingForARevokedTokenWhileOnlyItsOwnCallsGetThrough`, `AThirdGateway.HasTheUnitLeaveAHigherLimitOutOfAStopThatHasAnId`, `AThirdGateway.KeepsNoRampThatItTookWhileItWasCutOffForLaterOrders` and the rest of that suite, and the trial `a_gateway_that_may_lack_a_revocation_only_stops_turbines`.

**Cost:** A revoked token can still read, stop, lock, curtail and, as far as its role allows, shut others out at such a gateway. The last of three needs `tidal account trust` or the site token to start a turbine. So do three of five, and two of three if one of them has restarted.
