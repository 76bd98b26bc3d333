# NEW-25: A farm that grows after its gateways lost their ledgers exceeds its export limit

**State:** fixed

**Showed:** Both gateways lost their disks, so only the units knew the limit. The farm grew from 8 turbines
to 14, with both gateways up, and its 10 s mean went to 144% of the limit.

**Cause:** A gateway without the order passes the newest share on (`lower_share_of_newest`), to the new turbines too,
and lowers none. Fourteen turbines then have an eighth each.

**Fix:** That of [NEW-30](new-30.md), which is the same bug, found in the simulator.

**Test:** `ExportLimit.KeepsNewTurbinesStoppedWhileNoGatewayHasTheOrder`, and with real processes
`tests/bugs/promises/repro/growth_exceeds_a_limit_that_no_gateway_knows.sh`.

**Cost:** See NEW-30.
