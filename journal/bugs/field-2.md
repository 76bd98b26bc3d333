# FIELD-2: A site that boots with one of its two networks down holds every turbine

**State:** fixed

**Found by:** an independent test of surroundings that sites meet in the field.

**Showed:** Gateway 1 keeps exiting, since its `http_address` is on the dead network. It never vouches, and all turbines stay in `awaiting_locks`. By N1 either network may fail for any time.

**Cause:** src/site/supervisor/launch_plan.cpp and `listen_on` in src/gateway/http/server.cpp demand the address, as for `modbus_address`. The other sockets use `IP_FREEBIND`.

**Fix:** HTTP and Modbus bind with `IP_FREEBIND`. The supervisor warns of an address that the machine lacks, and still refuses a port that is taken.

**Test:** `test_a_gateway_starts_without_the_address_at_which_it_serves` in tests/system/networks_test.py.

**Cost:** A mistyped `http_address` or `modbus_address` is now a line in the log, and no longer a failed service.
