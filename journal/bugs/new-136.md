# NEW-136: A turbine that is added to a stopped farm starts if another added turbine has no samples

**State:** fixed

**Found by:** a tester of a fix

**Showed:** A stopped farm grew by two turbines. One lost its samples, and the other then made 494 kW.

**Cause:** A unit that does not decide does not show that it awaits its locks. So its default order to run was
taken for an operator's, and the other new turbine followed it.

**Fix:** While the unit of a turbine that may be new does not decide, its order to run counts as unknown.

**Test:** `MaintenanceLocks.AreNotConfirmedAtAnAddedTurbineForAnothersDefaultOrderToRun`.

**Cost:** If the only turbines that are ordered to run are such ones, a new turbine is stopped or waits.

**Attacked:** A stopped farm grew by four turbines while one new unit's samples, reports, orders or peer traffic were cut on and
off, one run of each. No turbine was let start, and the bug's own script passed.
