# DURABLE-4: A session or token that is `saved` at a gateway whose clock is behind is refused at the sound one

**State:** fixed

**Found by:** an independent test of power cuts on ext4, failing disks and wrong clocks.

**Showed:** Stops with them got 401 at the gateway whose clock was right. By C2 a session lasts 12 hours at every gateway.

**Cause:** src/gateway/accounts/credentials.cpp took the difference of two clocks for an entry's age, even if it was just written.

**Fix:** By [the rule](../credentials-and-clocks.md), the clock of the gateway that issues a session or a token no longer dates it.

**Test:** `RandomClocks.NeitherLengthenNorEndASessionOrAToken`, `AWrongWallClock.ThatIsSetWhileEveryGatewayIsDownChangesNoLifetime` and `AWrongWallClock.ThatIsBehindIssuesCredentialsThatLastTheirLifetimeEverywhere`.

**Cost:** That of [DURABLE-1](durable-1.md).
