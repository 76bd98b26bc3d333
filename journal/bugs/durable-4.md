# DURABLE-4: A session or token that is `saved` at a gateway whose clock is behind is refused at the sound one

**State:** open, tried

**Found by:** an independent test of power cuts on ext4, failing disks and wrong clocks.

**Showed:** Stops with them got 401 at the gateway whose clock was right. By C2 a session lasts 12 hours at every gateway.

**Cause:** src/gateway/accounts/credentials.cpp took the difference of two clocks for an entry's age, even if it was just written.

**Fix:** In part. An entry that a running gateway has just written has no age, whatever its date. The credential is [issued again once the clocks agree](../credentials-and-clocks.md), so it outlives later restarts too. That mends the case that showed it.

A gateway also records how far the issuer's clock differed. If it still differs so after a restart, it gives the age, and the dispute goes on.

What remains: the clock is set, or its gateway is down, while the sound gateway restarts, or the sound one was down at the issue. Since [DURABLE-1](durable-1.md) believes the earlier date, a session from the sound gateway of two can end early too ([DOCK-1](dock-1.md)). The holder must then log in, or make the token, again. No fix is possible there: [the ledgers and the clocks read the same](../credentials-and-clocks.md) whichever of the two clocks was wrong, and to believe the later date is [DURABLE-1](durable-1.md).

**Test:** `AWrongWallClock.DISABLED_ThatIsSetWhileEveryGatewayIsDownChangesNoLifetime` shows the remainder. The fixed part has `AWrongWallClock.ThatIsStillWrongAfterBothHaveRestartedChangesNoLifetime`, `AWrongWallClock.ThatIsBehindIssuesCredentialsThatLastTheirLifetimeEverywhere` and `AWrongWallClock.ThatIsAheadAtTheOtherGatewayChangesNoLifetime`.

**Cost:** A token that was issued again is listed with that date.
