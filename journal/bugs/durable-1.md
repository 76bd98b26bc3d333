# DURABLE-1: A clock that was once ahead brings expired sessions and tokens back at every restart

**State:** fixed

**Found by:** an independent test of power cuts on ext4, failing disks and wrong clocks.

**Showed:** A gateway was a year ahead for one second, during a login. Thirty days later both gateways restarted with right clocks, and took orders from that session and from a one-day token. docs/security.md gives a session 12 hours.

**Cause:** src/gateway/accounts/credentials.cpp clamps a future date to age zero, so each start grants a new lifetime.

**Fix:** By [the rule](../credentials-and-clocks.md), a session counts down on a steady clock, and a token has the date that its maker names. A number of days is refused while the clocks are over an hour apart. If every clock in reach was ahead alike, the token shows that date, and only restrains while they are all before its making.

**Test:** `RandomClocks.NeitherLengthenNorEndASessionOrAToken`, `AWrongWallClock.ThatWasAheadAtEveryGatewayGivesNoNewLifetimeWhenItsDateComes`, `AWrongWallClock.ThatWasAheadAndIsSetWhileEveryGatewayIsDownLengthensNoToken` and `Lifetimes.ATokenThatEveryClockDatedAheadOnlyRestrainsOnceTheyAreSet`.

**Cost:** Sessions end if every gateway's machine is off at once.
