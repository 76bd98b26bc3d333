# LISTED-21: A gateway that has lost its peers honours revoked accounts and tokens without a time limit

**State:** open, tried

**Found by:** a review of the project's own record ([docs/security.md](../../docs/security.md)). It has been reproduced.

**Showed:** A token started a turbine there 60 s after its revocation was `saved`. By the record, a gateway that starts with a wrong clock honours expired ones. That breaks C3.

**Cause:** src/gateway/accounts trusts its own copy for as long as it runs.

**Fix:** The revocations are fixed by the rule of [TRACED-4](traced-4.md). For wrong clocks, a gateway that has held a credential for its whole lifetime records its end ([DURABLE-1](durable-1.md)). What remains: if every gateway restarted during that lifetime, one that starts with its clock behind, and is not outvoted, still honours the credential, for one more lifetime at most.

Two gateways [cannot tell that](../credentials-and-clocks.md) from a shorter outage after which the other's clock is ahead. To refuse in both would let one wrong clock shut every token out of the sound gateway. So with two no fix is possible. Among three or more, a credential has also expired if it has by most gateways' clocks.

**Test:** `AWrongWallClock.DISABLED_ThatIsBehindRevivesNoSessionThatEndedDuringAnOutage` shows the remainder. `AThirdGateway.WhoseClockIsBehindRevivesNoSessionThatEndedDuringAnOutage`, and the rest of the suites AThirdGateway and AWrongWallClock, guard what is mended.

**Cost:** Those of the two fixes.
