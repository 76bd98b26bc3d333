# MENDED-5: With one gateway of three dead and one restarted, no session can revoke a stolen token

**State:** fixed

**Found by:** an independent test of the fixes to tools and access.

**Showed:** Both live gateways were `current`. The token stopped the farm, and an engineer's revocation and start got 503, against B10 and C3.

**Cause:** The fix of [TRACED-4](traced-4.md). It doubted a restarted gateway until that had met all others, and did not count shutting someone out as a restraint.

**Fix:** A gateway that keeps up with all others but one takes every call. One that does not still lists accounts, revokes tokens, removes accounts and lowers roles.

**Test:** `AThirdGateway.StartsTurbinesWithOneOtherThatHasRestarted` and `AThirdGateway.ShutsOthersOutAndLetsNobodyInWhileItIsCutOff`.

**Cost:** TRACED-4 is open where a revocation has lost both copies. A removed engineer can shut others out at a gateway that is cut off. A new password also gives access, so there it needs the site token.
