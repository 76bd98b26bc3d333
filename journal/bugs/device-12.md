# DEVICE-12: Reads starve the heartbeat, and the status says that all is well

**State:** fixed

**Found by:** an independent test of real turbines, against a mock PLC.

**Showed:** With 50 scattered inputs and replies of 5 ms, the PLC gets a demand every 290 ms, and its watchdog trips each time. `check` passes, and the status says `commanded`, with no alarm. By R4 a turbine goes on with slow replies. The first fix made it worse for a PLC that takes 120 ms to accept a connection: 15 of 24 slow or lost replies and broken connections tripped its watchdog.

**Cause:** src/turbine/drivers/driver_thread.cpp wrote only between whole polls, and nothing compared that with 200 ms. The first fix gave up a reply by connecting anew, and cut that short too.

**Fix:** No read waits so long that the next demand would be late ([one-connection](../one-connection.md)). A Modbus connection that is slow to open is kept through one missing reply, and a new one gets time to open: none of the 24 now trips the watchdog. A library's process is replaced if its read hangs, and it is quick to open, however lately it was started. Only its first read gets all the time that it takes, or a device that has become slow would never be read.

Nothing can get a demand past the first read of a library's process, or past any read of a driver that takes over 20 ms to open, since tidal_driver.h promises one call at a time. So such a read breaks the loop's contract ([two-speeds](../two-speeds.md)). If inputs go stale behind it, the stop is a `turbine_fault` that names the driver and no sensor. A loop that stays too slow for 10 s stops the turbine likewise, and `check` refuses the 50 scattered inputs.

**Test:** `DriverThread.ALostReplyToAReadKeepsNoDemandWaiting`, `DriverThread.SaysSoIfASlowReadHasStarvedTheWatchdog`, `ModbusConnection.KeepsOneThatIsSlowToOpenThroughOneMissingReply`, `ModbusConnection.GivesANewOneTimeToOpenHoweverSoonAReplyIsWanted` and `FilesDriver.IsReplacedIfAReadHangsThatWouldKeepADemandWaiting`, with `FilesDriver.IsReplacedIfAReadHangsEvenJustAfterItsStart`. `FilesDriver.ThatHangsInAReadIsNamedByTheStopRatherThanASensor` and `ATurbineBehindAPlc.StopsIfItsRepliesStayTooSlowForTheLoop` hold the rest.

**Cost:** A reply that is far slower than usual counts as lost, whatever `timeout_ms` is. A driver's process may be killed in a read. A hung read still trips the device's watchdog. Under a map whose `stale_after_ms` outlasts it, only the plant's log says so.
