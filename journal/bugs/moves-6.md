# MOVES-6: After a second network is added, the loss of network 0 leaves nobody able to stop a turbine

**State:** open, not reached

**Found by:** an independent test of drains, spares and growth.

**Showed:** After the manual's steps, with network 0 cut, `tidal set --all --stop` got "no gateway answers". By N1 either network may fail without costing an order.

**Cause:** src/site/init.cpp writes `http_address` only for a new site, so both gateways stay on network 0. The old certificate lacks the second address.

**Fix:** None yet. To try: have adding a network put a gateway on it, with a new certificate, or say plainly that none is.

**Test:** `tests/open_bugs/moves/a_second_network_leaves_operators_on_the_first.py`.

**Cost:** none
