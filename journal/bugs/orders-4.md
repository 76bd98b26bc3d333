# ORDERS-4: A keyed order to run lifts a later stop after a 503

**State:** fixed

**Found by:** the audit.

**Showed:** A gateway that had just woken answered 503, and the repeat at the other gateway lifted a
stop that was saved in between.

**Cause:** The 503 came before the arrival note was written.

**Fix:** That of [KNOWN-1](known-1.md): nothing rests on a record of the first attempt any more.

**Test:** `OrdersToRun.UnderAKeyNameOnlyTheStopThatTheirBodyDoes`.

**Cost:** None beyond that of KNOWN-1.

**Attacked:** Three gateways: the first had just woken and then died, and the repeat went to both
others after a stop. No attempt named that stop.
