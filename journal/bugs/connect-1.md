# CONNECT-1: A change of the webhook's priority brings back a replaced URL and secret

**State:** fixed

**Found by:** an independent test of the clients and connectors.

**Showed:** Calls to one of three gateways were lost, and a new URL and secret were saved at another. `tidal webhook set --priority high` exited with 0, and all three ended with the old URL. That breaks B12 and A8.

**Cause:** src/gateway/shift/webhook_routes.cpp writes all three fields from its own copy, and did not check that this was the saved one.

**Fix:** A gateway that may lack what the others have saved answers 503 to reading, setting and testing the webhook. It can still turn it off.

**Test:** `TheWebhookOfThree.IsNotChangedInPartByAGatewayThatMayLackTheRest`.

**Cost:** The last of three gateways needs `tidal account trust` for those calls.
