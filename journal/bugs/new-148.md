# NEW-148: A turbine that is added to a stopped farm starts if another added turbine has the older build

**State:** fixed

**Found by:** review

**Showed:** By reading, and then in a test. A stopped farm grew by two turbines, one of them on three hosts with the older build
([NEW-88](new-88.md)). Before that one's stop was decided, the other was confirmed with its default order to run.

**Cause:** The older build awaits no locks, so its default order to run was taken for an operator's. This was left of [NEW-136](new-136.md).

**Fix:** The order to run of a new unit with the older build counts as unknown.

**Test:** `MaintenanceLocks.AreNotConfirmedAtAnAddedTurbineForTheDefaultOrderOfOneWithTheOlderBuild`.

**Cost:** none

**Attacked:** A stopped farm grew by four turbines, one of them on three hosts with the previous release, whose stop was dropped
on the network for 14 s. A build from before the fix then let another new turbine generate; with the fix only the older build's
own turbine ran, in four runs, of which one had an export limit, one a gateway's restart and one the loss of two of the older
hosts.
