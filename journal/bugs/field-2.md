# FIELD-2: A site that boots with one of its two networks down holds every turbine

**State:** open, not reached

**Found by:** an independent test of surroundings that sites meet in the field.

**Showed:** Gateway 1 keeps exiting, since its `http_address` is on the dead network. It never vouches, and all turbines stay in `awaiting_locks`. By N1 either network may fail for any time.

**Cause:** src/site/supervisor/launch_plan.cpp and `listen_on` in src/gateway/http/server.cpp demand the address, as for `modbus_address`. The other sockets use `IP_FREEBIND`.

**Fix:** None yet. To try: bind these freely too, and say so.

**Test:** `tests/open_bugs/field/gateway_boots_with_one_network_down.py`.

**Cost:** none
