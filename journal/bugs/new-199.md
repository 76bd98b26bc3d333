# NEW-199: A turbine that was retired while its plant was down came back at full power, out of reach of any order

**State:** fixed

**Found by:** a tester of the fix of [NEW-172](new-172.md).

**Showed:** The retirement saved no lock, reloaded the gateways, and stopped at the plant's machine. That came back, and the turbine
generated while it showed as `retired`.

**Cause:** A turbine side that is down or hung latches no stop. The gateways dropped the turbine first, which is safe only with a lock.

**Fix:** For a silent turbine the plants reload first, then the hosts, and the gateways last. So they drop it only once it has no
controllers. A note in `stage.lock` lets a repeat go on from there, and a repeat locks a turbine that has come back.

**Test:** `SiteGrowth.ASilentTurbineStaysInTheGatewaysPlanUntilItHasLostItsControllers`, and
`tests/bugs/site/repro/turbine_retired_while_its_plant_is_down_runs_unseen.py`.

**Cost:** Its unit shows as unheard until the gateways reload. Machines that have both a host and a gateway reload together, so that
order does not hold among them.
