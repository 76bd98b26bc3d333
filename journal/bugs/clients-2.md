# CLIENTS-2: With the first gateway cut off, whoever logs in cannot stop or lock a turbine

**State:** open, not reached

**Found by:** an independent test of the command line, HTTP, Modbus and OPC UA.

**Showed:** `tidal login` succeeds, but only the cut-off gateway has the session, and `set --stop` gets no answer. docs/command-line.md says that a command turns to the next gateway.

**Cause:** src/apps/cli/accounts.cpp takes the first gateway and ignores `one_copy`. src/client/submit.cpp takes the other's 401 for silence.

**Fix:** None yet. To try: after an unsaved login, log in where the turbines are heard. Try every gateway before believing a 401.

**Test:** `tests/open_bugs/clients/login_at_a_cut_off_gateway_cannot_stop_a_turbine.py`.

**Cost:** none
