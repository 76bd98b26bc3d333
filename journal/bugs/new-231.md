# NEW-231: An order to run that its sender gave up starts a stopped turbine when a link heals

**State:** fixed

**Found by:** a developer who fixed or attacked another bug.

**Showed:** The link to a gateway failed as a plain order to run was sent, over HTTP or Modbus. The sender closed its connection, and the
turbine was stopped at the other gateway. When the link healed the order arrived, and the turbine ran. An unlock removed a later lock in the same way.

**Cause:** After a plain close the kernel goes on sending. An order without `known_stops` is dated by its arrival.

**Fix:** The close arrives behind the order. A gateway looks for it just before it sends such an order to the unit, and if it is there,
refuses the order. A sender that still waits is [NEW-161](new-161.md).

**Test:** `AbandonedOrders.*`, `ARequest.ShowsWhetherItsSenderHasLeft`, `ModbusConnection.ShowsWhetherItsMasterHasLeft`, and
`tests/bugs/promises/repro/abandoned_start_undoes_a_later_stop.py`, also with `--modbus` and `--unlock`.

**Cost:** A client that closes its sending half before the answer must give `known_stops` to start or unlock. Stops, locks and limits are not affected.
