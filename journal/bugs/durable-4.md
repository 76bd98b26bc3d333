# DURABLE-4: A session or token that is `saved` at a gateway whose clock is behind is refused at the sound one

**State:** open, tried

**Found by:** an independent test of power cuts on ext4, failing disks and wrong clocks.

**Showed:** Stops with them got 401 at the gateway whose clock was right. By C2 a session lasts 12 hours at every gateway.

**Cause:** src/gateway/accounts/credentials.cpp took the difference of two clocks for an entry's age, even if it was just written.

**Fix:** In part. An entry that a running gateway has just written has no age, whatever its date. The credential is [issued again once the clocks agree](../credentials-and-clocks.md), so it outlives later restarts too. That mends the case that showed it.

What remains: a sound gateway that restarts while the other's clock is still behind refuses the credential until that clock is set, and for good if the other has restarted by then too. The holder must then log in, or make the token, again.

**Test:** `AWrongWallClock.DISABLED_ThatIsSetWhileEveryGatewayIsDownChangesNoLifetime` shows the remainder. The fixed part has `AWrongWallClock.ThatIsBehindIssuesCredentialsThatLastTheirLifetimeEverywhere` and `AWrongWallClock.ThatIsAheadAtTheOtherGatewayChangesNoLifetime`.

**Cost:** A token that was issued again is listed with that date.
