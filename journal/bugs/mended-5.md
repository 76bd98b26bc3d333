# MENDED-5: With one gateway of three dead and one restarted, no session can revoke a stolen token

**State:** fixed

**Found by:** an independent test of the fixes to tools and access.

**Showed:** Both live gateways were `current`. The token stopped the farm, and an engineer's revocation and start got 503, against B10 and C3.

**Cause:** The fix of [TRACED-4](traced-4.md). It doubted a restarted gateway until that had met all others, and did not count shutting someone out as a restraint.

**Fix:** A gateway that may lack a revocation still lists accounts, revokes tokens, removes accounts and lowers roles. For a time it also took starts beside a restarted gateway, but that let TRACED-4 through, so those now need `tidal account trust`.

**Test:** `AThirdGateway.StartsTurbinesWithOneOtherThatHasRestartedOnceThatIsTrusted` and `AThirdGateway.ShutsOthersOutAndLetsNobodyInWhileItIsCutOff`.

**Cost:** A removed engineer can shut others out at a gateway that is cut off. A new password also gives access, so there it needs the site token.
