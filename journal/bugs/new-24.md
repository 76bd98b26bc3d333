# NEW-24, NEW-25, NEW-30: New turbines run without a share of the export limit

**State:** fixed

**Found by:** a tester of a fix.

**Showed:** The last gateway died within two seconds of a growth, and the farm stayed up to 245% over its limit.
And when the farm grew while no gateway had the order, it stayed 44 to 49% over. Both showed in the simulator
and on real processes.

**Cause:** A new turbine's locks were confirmed before its share was written. A gateway that lacked the order
gave it the others' share, and lowered none.

**Fix:** No gateway confirms the locks of a unit whose share is higher than the order allows. One that lacks the
order passes no share to a unit that is held and has never had one. An added turbine's first start also waits
until every older one that may be running has its lower share. And an added turbine that has never had a share
waits until a unit of the first stage has shown whether there is a limit.

**Test:** `ExportLimit.HoldsWhenTheLastGatewayFailsWhileTheFarmGrows`,
`ExportLimit.KeepsNewTurbinesStoppedWhileNoGatewayHasTheOrder` and the tests of `ExportLimitOfAGrowingFarm`.

**Cost:** Under a limit, a unit that is new or has lost its disks starts up to 1.5 s later. If no gateway has
the order, it waits until the limit is set again. An older turbine that the gateways cannot reach keeps new ones
waiting until it is back or retired. With or without a limit, added turbines wait after a black start until one
unit of the first stage reports, or for `tidal confirm-locks`. Their state is `awaiting_locks` in each case. The
status names that reason, and a turbine of the first stage needs no order ([NEW-53](new-53.md)). A unit
in format 10 is not held.

**Attacked:** The first fix looked only at a turbine's own share. So a new turbine started though an older one
had not been lowered. It also started without any share if it was the first to report after a black start, to
gateways that lacked the order. And the status advised only what does not help, to bring back a gateway. Eight
simulated black starts of a grown farm whose gateways lost their disks, under a limit, a lifted one or none,
kept every promise.

A second cold start ended the wait for the others' shares: [NEW-49](new-49.md). If the gateways have lost the
order, and every unit that they hear has lost its share with its disks, nothing that they can reach knows of the
limit. It then holds a new turbine only once another unit has been heard.
