# CLIENTS-10: `tidal restart --unproven` says that a tripped turbine "needs no restart"

**State:** fixed

**Found by:** an independent test of the command line, HTTP, Modbus and OPC UA.

**Showed:** The trail says so too. Above 20 turbines the command names none. By S4 and docs/api.md a turbine in `safe_stop` needs a restart.

**Cause:** src/gateway/link/gateway.cpp gives one reason to a turbine with no stop and to one with a stop of another cause.

**Fix:** A turbine that stays stopped gets a `detail` with its cause, which the command prints even for many turbines, up to 20. Nothing that was skipped for its cause is said to need no restart.

**Test:** `ALatch.ThatARestartSkipsForItsCauseIsNotSaidToNeedNoRestart`.

**Cost:** none
