# NEW-231, NEW-273: An order to run that its sender gave up starts a stopped turbine when a link heals

**State:** fixed

**Found by:** a developer who fixed or attacked another bug. A tester of the first fix found NEW-273.

**Showed:** The link to a gateway failed as a plain order to run was sent, over HTTP or Modbus. The sender closed its connection, and the
turbine was stopped at the other gateway. When the link healed the order arrived, and the turbine ran. An unlock removed a later lock in the same way.

**Cause:** After a plain close the kernel goes on sending. An order without `known_stops` is dated by its arrival.

**Fix:** The close follows the order. A gateway looks for it just before it sends such an order to the unit, and if it is there,
refuses the order. On a used connection the first fix looked too soon, since the close waits for the gateway's delayed acknowledgement (NEW-273). So the
gateway now acknowledges at once, and waits for two round trips and 2 ms. A sender that still waits, or whose close is lost, is [NEW-161](new-161.md).

**Test:** `AbandonedOrders.*`, `ARequest.ShowsWhetherItsSenderHasLeft`, `ARequest.IsAcknowledged…`, `ModbusConnection.ShowsWhetherItsMasterHasLeft`, and
the two scripts in `tests/bugs/cases.tsv`, also with `--modbus` and `--unlock`.

**Cost:** Such an order waits that long, unless its audit entry takes longer.
A client that closes its sending half before the answer must give `known_stops` to start or unlock. Stops, locks and limits are not affected.
