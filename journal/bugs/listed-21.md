# LISTED-21: A gateway that has lost its peers honours revoked accounts and tokens without a time limit

**State:** fixed

**Found by:** a review of the project's own record ([docs/security.md](../../docs/security.md)). It has been reproduced.

**Showed:** A token started a turbine there 60 s after its revocation was `saved`. By the record, a gateway that starts with a wrong clock honours expired ones. That breaks C3.

**Cause:** src/gateway/accounts trusts its own copy for as long as it runs.

**Fix:** The revocations are fixed by the rule of [TRACED-4](traced-4.md). For wrong clocks, [the rule](../credentials-and-clocks.md) takes no wall clock into account for a session, and a token that any clock in reach finds expired may only restrain.

**Test:** `RandomClocks.NeitherLengthenNorEndASessionOrAToken`, `AWrongWallClock.ThatIsBehindRevivesNoSessionThatEndedDuringAnOutage` and `Lifetimes.NoClockRevivesATokenThatTheGatewaysSawExpire`.

**Cost:** One clock that is past a token's date restricts it at every gateway, until that clock is set.
