# NEW-53: A turbine without a share stays stopped while no gateway has the export order, and the status does not name that reason

**State:** fixed

**Found by:** a campaign of fresh seeds.

**Showed:** Three of 20,000 fresh seeds do not recover: 3529561868346838, 3529561868353194 and 3529561868354627.
Each does if the limit is set again. This came with the fix of [NEW-24](new-24.md), whose bug was worse.

**Cause:** A unit that cold-starts without a share is not confirmed while others have one, and a gateway that
lacks the order gives it none. The state is `awaiting_locks`, and the advice lists the limit among other reasons.

**Fix:** NEW-24 held back more than it had to. Every order has counted the turbines of the first stage, so such a
turbine now gets the others' share from any gateway, and starts. Where a turbine still has to wait, its status has
`awaits_export_limit`, and the command line and the console say what to do.

A share of zero was not taken. The turbine would produce nothing either way, but would look as if it were generating,
and its alarm would end. The checker's demand for recovery is unchanged.

**Test:** `ExportLimitOfAGrowingFarm.GivesAnOldTurbineTheOthersShareThoughNoGatewayHasTheOrder` and
`ExportLimitOfAGrowingFarm.IsNamedAsTheReasonWhyANewTurbineWaits`. The three seeds pass.

**Cost:** A turbine that a later stage added, and that has no share while no gateway has the order, still waits until
the limit is set again. Nothing shows whether the order counted it.

**Attacked:** With real processes, a unit that was down when the limit was set, and came back after both gateways had lost their
ledgers, got the others' share and kept to it, also when it held an older, higher one. With all other units down too it ran
unlimited until they were back, as nothing alive knew of the limit. The status of an added turbine was only read.
