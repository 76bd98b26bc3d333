# DEVICE-12: Reads starve the heartbeat, and the status says that all is well

**State:** open, tried

**Found by:** an independent test of real turbines, against a mock PLC.

**Showed:** With 50 scattered inputs and replies of 5 ms, the PLC gets a demand every 290 ms, and its watchdog trips each time. `check` passes, and the status says `commanded`, with no alarm. By R4 a turbine goes on with slow replies.

**Cause:** src/turbine/drivers/driver_thread.cpp writes only between whole polls, and nothing compares that with 200 ms.

**Fix:** A demand is now written between the requests of a poll, once 50 ms have passed since the last. With the 50 inputs, none of 563 demands was late. One request can still keep a demand waiting, unreported: a lost reply with `timeout_ms` over 200, or a library's slow read.

**Test:** `ModbusDriver.LetsAWriteInBetweenTheRequestsOfARead`. `DriverThread.DISABLED_ALostReplyToAReadKeepsNoDemandWaiting` shows the rest.

**Cost:** A poll of over 50 ms takes longer by those writes.
