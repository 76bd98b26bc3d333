# DEVICE-12: Reads starve the heartbeat, and the status says that all is well

**State:** open, tried

**Found by:** an independent test of real turbines, against a mock PLC.

**Showed:** With 50 scattered inputs and replies of 5 ms, the PLC gets a demand every 290 ms, and its watchdog trips each time. `check` passes, and the status says `commanded`, with no alarm. By R4 a turbine goes on with slow replies.

**Cause:** src/turbine/drivers/driver_thread.cpp writes only between whole polls, and nothing compares that with 200 ms.

**Fix:** No read waits so long that the next demand would be late ([one-connection](../one-connection.md)). A library's calls come one at a time, so its slow read cannot be cut short. With any driver, demands that are over 200 ms apart are now logged, and stop the turbine if that lasts. But by R4 slow data should stop nothing. And giving up a read means connecting anew, which one unconfirmed trial found to starve the watchdog of a PLC that takes 120 ms to accept.

**Test:** None yet. What remains has no agreed right behaviour to assert. The rest is guarded by `DriverThread.ALostReplyToAReadKeepsNoDemandWaiting` and `DriverThread.SaysSoIfASlowReadHasStarvedTheWatchdog`.

**Cost:** A reply that is far slower than usual counts as lost, whatever `timeout_ms` is.
