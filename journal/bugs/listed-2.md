# LISTED-2: `restart --unproven` lifted a trip that only another gateway had seen

**State:** open, tried

**Found by:** a review of the known limits, and then an independent test on real processes.

**Showed:** A turbine latched `no_majority` while gateway 0 was down, and the plant lost its disk. Gateway 1 showed the `earlier_cause`, but gateway 0 restarted the turbine.

**Cause:** Each gateway went only by what it had seen itself.

**Fix:** A gateway that sees an `unproven` stop asks the others what that took the place of, and saves the answer. Unless it has heard every replica since the turbine last had no latch, it takes no restart by cause until each has answered or been left out by name. What remains: a gateway of 3bddfc9d cannot be asked, and since the fix of [CUTS-3](cuts-3.md) is not awaited. Until it is upgraded, `restart --unproven` at another can lift a trip that only it saw.

**Test:** None yet. What remains was found by reading. For the rest: `ALatch.ThatOnlyTheOtherGatewaySawIsNotRestartedAsUnproven`.

**Cost:** While such a gateway is away, turbines must be restarted by name. Outside a hold it cannot be left out: [LATCH-5](latch-5.md).
