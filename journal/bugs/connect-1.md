# CONNECT-1: A change of the webhook's priority brings back a replaced URL and secret

**State:** open, not reached

**Found by:** an independent test of the clients and connectors.

**Showed:** Calls to one of three gateways were lost, and a new URL and secret were saved at another. `tidal webhook set --priority high` exited with 0, and all three ended with the old URL. That breaks B12 and A8.

**Cause:** src/gateway/shift/webhook_routes.cpp writes all three fields from its own copy, and the later entry wins whole. It never calls `require_all_saved`.

**Fix:** None yet. To try: refuse a partial change at a gateway that may lack what the others have saved.

**Test:** `tests/open_bugs/record/a_change_of_priority_at_a_gateway_apart_brings_back_the_old_webhook.py`.

**Cost:** none
