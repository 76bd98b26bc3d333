# NEW-24: A new turbine starts without a share of the export limit, and runs free if the gateways then die

**State:** fixed

**Showed:** A farm of 8 grew to 12 under an export limit. The new turbines were let start while they had
no share, and the old ones still had an eighth each. The gateways died then, and the farm went over its limit.

**Cause:** A gateway confirms a new unit's locks without regard to the limit. `ShareWriter` writes the
shares on its own, up to 1.5 s later. A unit that has lost all its disks likewise starts with no share.

**Fix:** That of [NEW-30](new-30.md), which is the same bug, found in the simulator.

**Test:** `ExportLimit.HoldsWhenTheLastGatewayFailsWhileTheFarmGrows`, and with real processes
`tests/bugs/promises/repro/new_turbine_starts_without_a_share.sh`.

**Cost:** See NEW-30.
