# HISTORY-2: The unchanged repeat of a keyed order gets 422, once a gateway has taken half of it

**State:** fixed

**Found by:** an independent test of clients' records under faults.

**Showed:** With two of three gateways paused, a token curtailed the farm under an Idempotency-Key. That would raise one turbine's limit, so the third gateway answered `unknown` for it, with "try another gateway". With all three back, the same body under the same key got 422 at each: "this Idempotency-Key was used for another request". By O2 only another body gets that. The client is told of a bad request, though half of its order is in force. It showed in 3 runs of 3.

**Cause:** `OrderRoutes::post_order` in src/gateway/orders/routes.cpp calls `keyed_call_of` after `restraining_part`, so the key is claimed for the part, which no client sent.

**Fix:** Before it claims the key, the gateway notes in the ledger which part of which body it takes. Any gateway narrows a repeat of that body in the same way, and so gives the first answer. That answer now says to send the rest under a new key. A claim under the whole body's name was ruled out, since a gateway of 3bddfc9d would find that it does not fit the order.

**Test:** `AThirdGateway.ThatTookAPartOfAKeyedOrderLeavesItsRepeatKnownAtEveryGateway`.

**Cost:** One more entry in the ledger for such an order.
