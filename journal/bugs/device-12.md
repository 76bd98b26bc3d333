# DEVICE-12: Reads starve the heartbeat, and the status says that all is well

**State:** open, tried

**Found by:** an independent test of real turbines, against a mock PLC.

**Showed:** With 50 scattered inputs and replies of 5 ms, the PLC gets a demand every 290 ms, and its watchdog trips each time. `check` passes, and the status says `commanded`, with no alarm. By R4 a turbine goes on with slow replies. The first fix made it worse for a PLC that takes 120 ms to accept a connection: 15 of 24 slow or lost replies and broken connections tripped its watchdog.

**Cause:** src/turbine/drivers/driver_thread.cpp wrote only between whole polls, and nothing compared that with 200 ms. The first fix gave up a reply by connecting anew, and cut that short too.

**Fix:** No read waits so long that the next demand would be late ([one-connection](../one-connection.md)). A Modbus connection that is slow to open is kept through one missing reply, and a new one gets time to open: none of the 24 now trips the watchdog. A library's process is replaced if its read hangs, and it is quick to open, however lately it was started. Only its first read gets all the time that it takes, or a device that has become slow would never be read. What remains: that first read, and a driver that takes over 20 ms to open. Such a hung read starves the watchdog. Its turbine stops if that lasts, and the log says why.

tidal_driver.h promises one call at a time, so no demand can pass the read in the same process. A new process cannot open in time. One that is opened beforehand holds a second connection, which a serial line or a PLC with one socket refuses, or answers by dropping the first. To try: such a second process, where the map says that its device allows it.

**Test:** `DriverThread.ALostReplyToAReadKeepsNoDemandWaiting`, `DriverThread.SaysSoIfASlowReadHasStarvedTheWatchdog`, `ModbusConnection.KeepsOneThatIsSlowToOpenThroughOneMissingReply`, `ModbusConnection.GivesANewOneTimeToOpenHoweverSoonAReplyIsWanted` and `FilesDriver.IsReplacedIfAReadHangsThatWouldKeepADemandWaiting`, with `FilesDriver.IsReplacedIfAReadHangsEvenJustAfterItsStart`. `FilesDriver.DISABLED_KeepsNoDemandWaitingForAHungReadThoughItIsSlowToOpen` shows the rest.

**Cost:** A reply that is far slower than usual counts as lost, whatever `timeout_ms` is. A driver's process may be killed in a read.
