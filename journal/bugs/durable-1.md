# DURABLE-1: A clock that was once ahead brings expired sessions and tokens back at every restart

**State:** open, tried

**Found by:** an independent test of power cuts on ext4, failing disks and wrong clocks.

**Showed:** A gateway was a year ahead for one second, during a login. Thirty days later both gateways restarted with right clocks, and took orders from that session and from a one-day token. docs/security.md gives a session 12 hours.

**Cause:** src/gateway/accounts/credentials.cpp clamps a future date to age zero, so each start grants a new lifetime.

**Fix:** In part. A credential that was made while the gateways' clocks differed is [issued again once the clocks agree](../credentials-and-clocks.md), for what is left of its lifetime by the steady clock. One that a gateway has held for its whole lifetime is revoked. And a gateway that finds one dated over a minute ahead records a *sighting*, from which the lifetime counts while the date is still ahead.

A gateway that saw the clocks differ records that as a *dispute*. If after a restart they still differ so, that gives the age. Otherwise the earlier of the two dates counts for a session, unless a majority of clocks bore out the issuer's.

What remains: a token keeps its own date. The earlier one was tried for tokens too, and let a dead clock battery at the other gateway end sound ones ([DOCK-1](dock-1.md)). And if no other gateway saw the clock differ, as at a site's only gateway, a restart after the date has come believes it. The ledger then holds the wrong date and its sightings. A sighting from a clock that was behind reads the same, and to revoke by those let slow clocks end good tokens ([MENDED-3](mended-3.md), [MENDED-4](mended-4.md)).

**Test:** `AWrongWallClock.DISABLED_ThatWasAheadAtEveryGatewayGivesNoNewLifetimeWhenItsDateComes` and `AWrongWallClock.DISABLED_ThatWasAheadAndIsSetWhileEveryGatewayIsDownLengthensNoToken` show the remainder. The fixed part has `AWrongWallClock.ThatWasAheadAndIsSetWhileEveryGatewayIsDownLengthensNoSession`, `AWrongWallClock.ThatIsBehindAtTheOtherGatewayEndsNoTokenWhileItsAgeCanBeKnown`, `AWrongWallClock.ThatIsStillWrongAfterBothHaveRestartedChangesNoLifetime`, `AWrongWallClock.ThatWasAheadGivesNoNewLifetimeAtEachRestart`, `AWrongWallClock.ThatWasAheadGivesNoNewLifetimeWhenItsDateComes` and `AWrongWallClock.ThatWasHoursAheadLengthensNoSession`.

**Cost:** One more entry for each session that expires. An older build keeps sightings and disputes, and ignores them. A gateway whose clock is behind, after one was further behind, may refuse recent credentials until it is set. Of two gateways, a slow clock at either can now end a session early ([DOCK-1](dock-1.md)).
