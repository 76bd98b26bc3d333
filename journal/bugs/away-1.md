# AWAY-1: A device that drops only a poll's last request does not get its safe values again

**State:** fixed

**Found by:** `DriverThread.WritesTheSafeStateAgainOnceTheDeviceIsBack`, which failed now and then on a busy machine.

**Showed:** The test waited in vain for the safe pitch after a dropped connection. A PLC that restarts so quickly would keep its default values.

**Cause:** `DriverThread` took the device for away only if its scan counter failed, or a further request followed the failed one.

**Fix:** The first sound poll after any failed one has the safe state written again.

**Test:** That test. Beside 100 busy loops it passes 300 runs of 300, where 8b8857f3 hung in each of ten series of 30.

**Cost:** One more write of the safe state after a failed poll.
