# CLIENTS-10: `tidal restart --unproven` says that a tripped turbine "needs no restart"

**State:** open, not reached

**Found by:** an independent test of the command line, HTTP, Modbus and OPC UA.

**Showed:** The trail says so too. Above 20 turbines the command names none. By S4 and docs/api.md a turbine in `safe_stop` needs a restart.

**Cause:** src/gateway/link/gateway.cpp gives one reason to a turbine with no stop and to one with a stop of another cause.

**Fix:** None yet. To try: name those that stay stopped, with their causes.

**Test:** `tests/open_bugs/clients/restart_unproven_says_a_tripped_turbine_needs_no_restart.py`.

**Cost:** none
