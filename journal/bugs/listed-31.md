# LISTED-31: A port that is taken on one network keeps the whole host out

**State:** open, not reached

**Found by:** a review of the project's own record ([communication-controller](../communication-controller.md)). It has been reproduced, as far as its test goes.

**Showed:** By N1 either network may fail. The config also accepts multicast and broadcast addresses, which is confirmed in the code.

**Cause:** src/os/sockets.cpp gives up if either bind fails, and src/config/config.cpp does not check the kind of an address.

**Fix:** None yet. To try: serve on the other network and retry. Refuse such addresses.

**Test:** `tests/open_bugs/cluster/a_taken_port_on_one_network_keeps_a_host_out.py`, for the port.

**Cost:** none
