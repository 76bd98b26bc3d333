# CONNECT-9: A PLC that reboots while a problem stands never gets its `safe` values

**State:** fixed

**Found by:** an independent test of the clients and connectors.

**Showed:** After a leak and a power cycle of the nacelle, nothing was written in 12 s, and a pump with `safe = 100` stayed at 0. The PLC kept its own stop. A bad sensor and a reboot of the PLC alone did the same. That breaks R11 and R6.

**Cause:** src/turbine/drivers/driver_thread.cpp writes no safe state before a first demand, and then only once. No demand is passed on during an alarm.

**Fix:** A device that is left to itself gets the safe state from the first wake on, and again whenever it is back after a lost reply or a frozen scan counter.

**Test:** `ATurbineBehindAPlc.GetsItsSafeValuesThoughItIsNeverDriven` and `DriverThread.WritesTheSafeStateAgainOnceTheDeviceIsBack`.

**Cost:** none
