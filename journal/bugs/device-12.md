# DEVICE-12: Reads starve the heartbeat, and the status says that all is well

**State:** open, not reached

**Found by:** an independent test of real turbines, against a mock PLC.

**Showed:** With 50 scattered inputs and replies of 5 ms, the PLC gets a demand every 290 ms, and its watchdog trips each time. `check` passes, and the status says `commanded`, with no alarm. By R4 a turbine goes on with slow replies.

**Cause:** src/turbine/drivers/driver_thread.cpp writes only between whole polls, and nothing compares that with 200 ms.

**Fix:** None yet. To try: write between reads, have `check` refuse such a poll, and report a late heartbeat.

**Test:** `tests/open_bugs/device/reads_starve_the_heartbeat_and_the_status_says_all_is_well.py`.

**Cost:** none
