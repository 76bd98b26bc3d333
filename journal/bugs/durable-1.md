# DURABLE-1: A clock that was once ahead brings expired sessions and tokens back at every restart

**State:** open, tried

**Found by:** an independent test of power cuts on ext4, failing disks and wrong clocks.

**Showed:** A gateway was a year ahead for one second, during a login. Thirty days later both gateways restarted with right clocks, and took orders from that session and from a one-day token. docs/security.md gives a session 12 hours.

**Cause:** src/gateway/accounts/credentials.cpp clamps a future date to age zero, so each start grants a new lifetime.

**Fix:** In part. A credential that was made while the gateways' clocks differed is [issued again once the clocks agree](../credentials-and-clocks.md), for what is left of its lifetime by the steady clock. One that a gateway has held for its whole lifetime is revoked. And a gateway that finds one dated over a minute ahead records a *sighting*, from which the lifetime counts while the date is still ahead.

A gateway that saw the clocks differ records that, and so goes on after a restart if they still do.

What remains: if no other gateway saw the clock differ, or it is set while all who did are down, a later restart believes the date once it has come. [The ledgers and the clocks read the same](../credentials-and-clocks.md) whichever of the two clocks was wrong. To try: where a dispute is recorded, believe the earlier date. That costs a login, as in [DURABLE-4](durable-4.md). To revoke by sightings let slow clocks end good tokens ([MENDED-3](mended-3.md), [MENDED-4](mended-4.md)).

**Test:** `AWrongWallClock.DISABLED_ThatIsSetWhileEveryGatewayIsDownChangesNoLifetime` shows the remainder. The fixed part has `AWrongWallClock.ThatIsStillWrongAfterBothHaveRestartedChangesNoLifetime`, `AWrongWallClock.ThatWasAheadGivesNoNewLifetimeAtEachRestart`, `AWrongWallClock.ThatWasAheadGivesNoNewLifetimeWhenItsDateComes` and `AWrongWallClock.ThatWasHoursAheadLengthensNoSession`.

**Cost:** One more entry for each session that expires. An older build keeps sightings and ignores them. A gateway whose clock is behind, after one was further behind, may refuse recent credentials until it is set.
