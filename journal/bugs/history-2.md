# HISTORY-2: The unchanged repeat of a keyed order gets 422, once a gateway has taken half of it

**State:** open, not reached

**Found by:** an independent test of clients' records under faults.

**Showed:** With two of three gateways paused, a token curtailed the farm under an Idempotency-Key. That would raise one turbine's limit, so the third gateway answered `unknown` for it, with "try another gateway". With all three back, the same body under the same key got 422 at each: "this Idempotency-Key was used for another request". By O2 only another body gets that. The client is told of a bad request, though half of its order is in force. It showed in 3 runs of 3.

**Cause:** `OrderRoutes::post_order` in src/gateway/orders/routes.cpp calls `keyed_call_of` after `restraining_part`, so the key is claimed for the part, which no client sent.

**Fix:** None yet.

**Test:** `tests/open_bugs/record/a_repeat_of_a_half_taken_keyed_order_gets_422.py`.
