# NEW-228: An unlock says "it is not locked" of a saved lock that has yet to be restored

**State:** fixed

**Found by:** a tester of a fix.

**Showed:** While a turbine awaited its locks, the holder's unlock got `not_locked`. Seconds later the lock was listed.

**Cause:** The gateway trusted the unit and its own ledger, though neither was known to be complete.

**Fix:** The outcome is `unknown` until it has every gateway's entries, and the detail says to unlock again.

**Test:** `MaintenanceLocks.AreNotDeniedByAnUnlockWhileAGatewayThatIsAwayMayHaveThem`.

**Cost:** An unlock of all turbines is no success while one awaits its locks and a gateway is away.

**Attacked:** On real processes at 28b0cccb the fix's script passed. I also sent an unlock of an unlocked, waiting turbine in 22 set-ups with one to
three gateways (peer dead, paused or cut off; own or peer's disk slow, hung or unreadable). Each gave 504 unknown while the turbine waited, and a
refusal again once it was confirmed. I found nothing, and did not try an unlock of all turbines or the console.
