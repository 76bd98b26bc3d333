# MOVES-6: After a second network is added, the loss of network 0 leaves nobody able to stop a turbine

**State:** fixed

**Found by:** an independent test of drains, spares and growth.

**Showed:** After the manual's steps, with network 0 cut, `tidal set --all --stop` got "no gateway answers". By N1 either network may fail without costing an order.

**Cause:** src/site/init.cpp writes `http_address` only for a new site, so both gateways stay on network 0. The old certificate lacks the second address.

**Fix:** `tidal init` refuses to give the gateways a second network while all of them would serve operators on the first. It names the `http_address` to set, and the certificate to remove. It does not move a gateway by itself, since operators' programs have that address.

**Test:** `Init.ASecondNetworkIsAddedOnlyWithAGatewayThatServesOperatorsThere`.

**Cost:** Adding a network takes one more edit.
