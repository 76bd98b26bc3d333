# LISTED-2: `restart --unproven` lifted a trip that only another gateway had seen

**State:** fixed

**Found by:** a review of the known limits, and then an independent test on real processes.

**Showed:** A turbine latched `no_majority` while gateway 0 was down, and the plant lost its disk. Gateway 1 showed the `earlier_cause`, but gateway 0 restarted the turbine.

**Cause:** Each gateway went only by what it had seen itself.

**Fix:** A gateway that sees an `unproven` stop asks the others what that took the place of, and saves the answer. Unless it has heard every replica since the turbine last had no latch, it takes no restart by cause until each has answered or been left out by name.

**Test:** `ALatch.ThatOnlyTheOtherGatewaySawIsNotRestartedAsUnproven`.

**Cost:** While such a gateway is away, or runs the previous release, turbines must be restarted by name. Outside a hold it cannot be left out: [LATCH-5](latch-5.md).
