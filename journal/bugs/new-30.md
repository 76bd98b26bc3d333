# NEW-30: New turbines run without a share of the export limit

**State:** fixed

**Showed:** In the simulator, the last gateway died within two seconds of a growth, and the farm stayed up to
245% over its limit. And when the farm grew while no gateway had the order, it stayed 49% over.

**Cause:** A new turbine's locks were confirmed before its share was written. A gateway that lacked the order
gave it the others' share, and lowered none.

**Fix:** No gateway confirms the locks of a unit whose share is higher than the order allows. One that lacks
the order passes no share to a unit that is held and has never had one.

**Test:** `ExportLimit.HoldsWhenTheLastGatewayFailsWhileTheFarmGrows` and
`ExportLimit.KeepsNewTurbinesStoppedWhileNoGatewayHasTheOrder`.

**Cost:** Under a limit, a unit that is new or has lost its disks starts up to 1.5 s later. If no gateway has
the order, it waits until the limit is set again. Its status then says that it awaits its locks, and
`export_not_in_force` gives the reason. A unit in format 10 is not held.
