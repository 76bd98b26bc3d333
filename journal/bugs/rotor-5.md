# ROTOR-5: Asking again for a slow signal makes the sound inputs stale, and latches the turbine

**State:** fixed

**Found by:** an independent test of the recent fixes to real turbines.

**Showed:** With the example map, a PLC left the requests for its oil temperature unanswered for 1.5 s, and answered all others at once. That value may be 3 s old. The turbine latched as `flow is stale`, which breaks R4 and names a sound sensor. It showed in all three runs, and not when every request was answered. The build before 6f679736 went on generating, so that fix caused it.

**Cause:** `ModbusDriver::read_points` in src/turbine/drivers/modbus_driver.cpp asks for the failed block again at once in each poll, though its values have seconds left and the others' have none. `RequestSchedule::read_deadline` lets the two waits run some 60 ms past the fast inputs' limit. That is safe once, but in each poll it keeps them stale for over a quarter of the time.

**Fix:** Only a request for the inputs that go stale soonest is repeated at once. Any other waits for the next poll.

**Test:** `ModbusDriver.InServiceAsksOnceMoreForALostReply`.

**Cost:** none
