# LOGBOOK-2: After a gateway's restart, every gateway counts a turbine's lost energy twice

**State:** fixed

**Found by:** an independent test of clients' records under faults.

**Showed:** A turbine was stopped, and ordered to run under a power limit. Gateway 1 was killed while it started. Gateway 0 ran throughout, and rightly charged the way back to power to the stop. Once the two had exchanged their records, both charged the same seconds to `limit` as well. In 3 s, gateway 0's energy and losses grew by 1.0 kWh, which is twice what the rated power gives. That breaks E3, by which lost energy is the potential less the actual, and only one row decides its cause. It showed in four runs of four, and not in one run of 3bddfc9d. The period must also have a second that no gateway observed, as after any restart of the site. The metered energy stays right.

**Cause:** A gateway that starts does not know what stopped the turbine (`EnergyReader::read` in src/gateway/energy/accounting.cpp), so the two disagree. `united` in src/gateway/energy/energy_log.cpp, which is the fix of [HISTORY-1](history-1.md), then keeps the higher of the two figures for each cause. It bounds what it adds by time alone, and a loss that only has another cause brings no time with it.

**Fix:** A loss is taken from the poorer row only with at least a second of its own kind of time. A row that has seen all that the other has replaces it whole, so both gateways show the causes of the one that ran throughout. The fix of HISTORY-1 caused this bug.

**Test:** `EnergyOnDisk.ALossThatTwoGatewaysChargeToDifferentCausesCountsOnce`.

**Cost:** none
