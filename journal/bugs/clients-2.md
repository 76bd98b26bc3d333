# CLIENTS-2: With the first gateway cut off, whoever logs in cannot stop or lock a turbine

**State:** fixed

**Found by:** an independent test of the command line, HTTP, Modbus and OPC UA.

**Showed:** `tidal login` succeeds, but only the cut-off gateway has the session, and `set --stop` gets no answer. docs/command-line.md says that a command turns to the next gateway.

**Cause:** src/apps/cli/accounts.cpp takes the first gateway and ignores `one_copy`. src/client/submit.cpp takes the other's 401 for silence.

**Fix:** A login goes on to further gateways until its session is saved and hears turbines, and otherwise keeps the one that hears the most. So does the console's. The command line believes a 401 to a read only if no gateway answers it, and the bridge takes a stop past one.

**Test:** `test_a_login_that_one_gateway_keeps_to_itself_is_made_where_the_turbines_are_heard` in `tests/cli/command_line_test.py`, and `console/test/reach.test.ts`.

**Cost:** A wrong password is tried, counted and audited at every gateway. A session that is not saved still works only at its gateway, so if that fails next, its user logs in again.
