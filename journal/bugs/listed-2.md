# LISTED-2: `restart --unproven` lifted a trip that only another gateway had seen

**State:** fixed

**Found by:** a review of the known limits, and then an independent test on real processes.

**Showed:** A turbine latched `no_majority` while gateway 0 was down, and the plant lost its disk. Gateway 1 showed the `earlier_cause`, but gateway 0 restarted the turbine.

**Cause:** Each gateway went only by what it had seen itself.

**Fix:** A gateway that sees an `unproven` stop asks the others what that took the place of, and saves the answer. Unless it has heard every replica since the turbine last had no latch, it takes no restart by cause until each has answered or been left out by name. That is one rule for a gateway that is away and for one of 3bddfc9d, which knows no such question. The first fix of [CUTS-3](cuts-3.md) had excepted the latter, and so reopened this bug.

**Test:** `ALatch.ThatOnlyTheOtherGatewaySawIsNotRestartedAsUnproven` and `ALatch.ThatIsUnprovenIsRestartedBesideAGatewayOfTheLastReleaseOnceThatIsNamed`.

**Cost:** While such a gateway is away or not yet upgraded, `restart --unproven` needs `--without-gateway N`. A restart that is sent to a gateway of 3bddfc9d is served by that release's rule, and it rejects the new field.
