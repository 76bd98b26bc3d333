# SHORE-5: One dead unit behind a Modbus gateway stops its sound neighbour

**State:** fixed

**Found by:** an independent test with controllers and PLCs as others write them.

**Showed:** The gateway served one request at a time, and waited 80 ms for the silent unit. The neighbour latched `bad_sensor`, and a restart did not help.

**Cause:** The driver's thread repeated failed reads and safe states without a pause, which took 94% of the gateway's time.

**Fix:** A unit that its gateway cannot reach is left alone for 400 ms after each request but the first. Once any turbine has stopped, a call that is slow to fail is followed by a pause of twelve times its length, and makes one request. Silent units of one gateway take turns ([shared devices](../silent-and-refusing-devices.md)).

**Test:** `DriverThread.SeldomAsksSilentUnitsBehindOneGatewayAndGivesThemTheSafeStateOnceTheyAreBack`, `ModbusConnection.LeavesAGatewayAloneThatCannotReachItsUnitThoughDemandsStillCome`, `ModbusDriver.AsksAUnitThatItsGatewayCannotReachOnlyOnceInEachCall` and `BackOff.SparesOnlyACallThatIsSlowToFailAndHasStoppedItsTurbine`.

**Cost:** A unit behind a gateway rides through one lost reply, but not through 100 ms of them. A device that comes back is noticed up to two seconds later, and a further second for each silent unit of its gateway.
