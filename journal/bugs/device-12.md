# DEVICE-12: Reads starve the heartbeat, and the status says that all is well

**State:** open, tried

**Found by:** an independent test of real turbines, against a mock PLC.

**Showed:** With 50 scattered inputs and replies of 5 ms, the PLC gets a demand every 290 ms, and its watchdog trips each time. `check` passes, and the status says `commanded`, with no alarm. By R4 a turbine goes on with slow replies. The first fix made it worse for a PLC that takes 120 ms to accept a connection: 15 of 24 slow or lost replies and broken connections tripped its watchdog.

**Cause:** src/turbine/drivers/driver_thread.cpp wrote only between whole polls, and nothing compared that with 200 ms. The first fix gave up a reply by connecting anew, and cut that short too.

**Fix:** No read waits so long that the next demand would be late ([one-connection](../one-connection.md)). A Modbus connection that is slow to open is kept through one missing reply, and a new one gets time to open: none of the 24 now trips the watchdog. A library's process is replaced if its read hangs, and it is quick to open. What remains: a driver that takes over 20 ms to open, or was started in the last second, is not replaced, so its hung read starves the watchdog. Its turbine stops if that lasts, and the log says why. To try: a second process that is opened beforehand, where the device takes two connections.

**Test:** `DriverThread.ALostReplyToAReadKeepsNoDemandWaiting`, `DriverThread.SaysSoIfASlowReadHasStarvedTheWatchdog`, `ModbusConnection.KeepsOneThatIsSlowToOpenThroughOneMissingReply`, `ModbusConnection.GivesANewOneTimeToOpenHoweverSoonAReplyIsWanted` and `FilesDriver.IsReplacedIfAReadHangsThatWouldKeepADemandWaiting`. `FilesDriver.DISABLED_IsReplacedIfAReadHangsEvenJustAfterItsStart` shows the rest.

**Cost:** A reply that is far slower than usual counts as lost, whatever `timeout_ms` is. A driver's process may be killed in a read.
