# CLIENTS-6: `tidal restart --unproven=false` releases every safe stop

**State:** open, not reached

**Found by:** an independent test of the command line, HTTP, Modbus and OPC UA.

**Showed:** It acts as `--all`, releases a `no_majority` stop that nobody named, and exits with 0. By T4 bad input changes nothing. `tidal set` likewise ignores `--run=false`.

**Cause:** These flags lack `disable_flag_override()` in src/apps/cli/orders.cpp, and no turbine named means all.

**Fix:** None yet. To try: refuse values on such flags.

**Test:** `tests/open_bugs/clients/restart_unproven_false_releases_every_safe_stop.py`.

**Cost:** none
