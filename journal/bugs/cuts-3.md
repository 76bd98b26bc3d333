# CUTS-3: After a power cut in the upgrade, `restart --unproven` is refused beside a gateway of 3bddfc9d

**State:** fixed

**Found by:** an independent test of power cuts and faults during the operator's procedures.

**Showed:** The hosts and gateway 0 were upgraded, and the power failed. With every machine back and both gateways in touch, `restart --unproven` refused every turbine, each time: a gateway "has not answered; bring it back". Only a restart by name is left, which skips no tripped turbine. That breaks P15 and G6, and the changelog does not mention it. It showed in three runs of three.

**Cause:** `LostLatches::ask` in src/gateway/locks/lost_latches.cpp sends a question that 3bddfc9d does not know. `Witness::awaits_a_cause` takes that gateway for one that is away, until it is upgraded.

**Fix:** The refusal names the gateway, and `restart --unproven --without-gateway N` does without it. That still skips every turbine whose trip another gateway saw. We first awaited no gateway of format 12, which reopened [LISTED-2](listed-2.md). The fix of LISTED-2 caused this bug.

**Test:** `ALatch.ThatIsUnprovenIsRestartedBesideAGatewayOfTheLastReleaseOnceThatIsNamed`.

**Cost:** One more flag after a power cut in the middle of an upgrade.
