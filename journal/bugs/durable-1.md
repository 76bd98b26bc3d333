# DURABLE-1: A clock that was once ahead brings expired sessions and tokens back at every restart

**State:** fixed

**Found by:** an independent test of power cuts on ext4, failing disks and wrong clocks.

**Showed:** A gateway was a year ahead for one second, during a login. Thirty days later both gateways restarted with right clocks, and took orders from that session and from a one-day token. docs/security.md gives a session 12 hours.

**Cause:** src/gateway/accounts/credentials.cpp clamps a future date to age zero, so each start grants a new lifetime.

**Fix:** A gateway that finds a credential dated over a minute ahead records a *sighting*, from which the lifetime then counts. Once that has run out, or a gateway has held the credential for its whole lifetime by the steady clock, it records a revocation. To believe every sighting would let one boot in 1970 end all tokens. So one counts only while the reader's clock finds the date ahead too, or if every gateway's did, by less than the lifetime.

**Test:** `AWrongWallClock.ThatWasAheadGivesNoNewLifetimeAtEachRestart`, `AWrongWallClock.ThatWasHoursAheadLengthensNoSession` and `AWrongWallClock.ThatWasBehindEverywhereEndsNoToken`.

**Cost:** One more entry for each session that expires. An older build keeps sightings and ignores them. If all clocks are behind, or are behind twice by different amounts, recent credentials may end early. Where the clocks never agree that a date was ahead, or no gateway runs between the true end and that date, a restart still believes the date: that is the cause of [DURABLE-4](durable-4.md).
