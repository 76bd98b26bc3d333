# DURABLE-1: A clock that was once ahead brings expired sessions and tokens back at every restart

**State:** open, tried

**Found by:** an independent test of power cuts on ext4, failing disks and wrong clocks.

**Showed:** A gateway was a year ahead for one second, during a login. Thirty days later both gateways restarted with right clocks, and took orders from that session and from a one-day token. docs/security.md gives a session 12 hours.

**Cause:** src/gateway/accounts/credentials.cpp clamps a future date to age zero, so each start grants a new lifetime.

**Fix:** In part. A gateway that finds a credential dated over a minute ahead records a *sighting*. The lifetime counts from that, at any gateway whose clock finds the date ahead too. One that has held a credential for its whole lifetime, by the steady clock, records a revocation.

If no gateway runs that long, a restart still believes the date once it has come. The same holds if the clocks never agree that it was ahead. To revoke by sightings mended some of this, but slow clocks then ended good tokens ([MENDED-3](mended-3.md), [MENDED-4](mended-4.md)). To try: add up each run's steady time in the ledger, which may help [DURABLE-4](durable-4.md) too.

**Test:** `AWrongWallClock.DISABLED_ThatWasAheadGivesNoNewLifetimeWhenItsDateComes` and `AWrongWallClock.DISABLED_ThatWasHoursAheadLengthensNoSession`. The fixed part has `AWrongWallClock.ThatWasAheadGivesNoNewLifetimeAtEachRestart`.

**Cost:** One more entry for each session that expires. An older build keeps sightings and ignores them. A gateway whose clock is behind, after one was further behind, may refuse recent credentials until it is set.
