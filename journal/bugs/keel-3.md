# KEEL-3: An unanswered request for a slow signal keeps later inputs from being read, and latches the turbine

**State:** fixed

**Found by:** an independent test of the recent fixes to real turbines, against a mock PLC.

**Showed:** The example map got two faults, at the discrete inputs 0 and 5. As in [ROTOR-5](rotor-5.md), the PLC left the requests for its oil temperature unanswered for 1.5 s, and answered all others at once. That value may be 3 s old. The turbine latched as `overspeed_switch is stale`, which breaks R4 and names a sound input. It showed in three runs of three, and not with those faults at holding registers. 3bddfc9d latches too, so no fix caused it, but that of ROTOR-5 misses it.

**Cause:** `ModbusDriver::read_points` in src/turbine/drivers/modbus_driver.cpp reads in the order of tables and addresses. After one unanswered request it sets `silence`, and fails the rest of the poll unasked. The one repeat goes to the next urgent request, and its answer does not end the `silence`. So any further urgent request after the slow one is never sent.

**Fix:** Each poll asks first for what goes stale soonest, so a request that gets no reply holds up only those that can wait at least as long.

**Test:** `ModbusDriver.AsksLastForWhatCanWaitLongest`.

**Cost:** none
