# DEADLINE-5: A limit whose sender has left is sent again, and undoes a later, lower one

**State:** open, tried

**Found by:** an independent test of the orders' deadline, on real processes.

**Showed:** A gateway's frames were lost for 0.2 s. A client sent it 500 kW, closed after 50 ms, and had the other gateway save 50 kW. The link healed, and the limit was 500 kW. An order to run did the same.

**Cause:** Only the first sending looked for the sender. No fix of this round caused it: 3bddfc9d does the same. The fixes of [WITNESS-2](witness-2.md) and [WITNESS-4](witness-4.md) had missed it.

**Fix:** Every sending looks. An abandoned change is sent again only once its unit has reported a cycle past the expiry, so that the trail still gets its outcome. That mends the cases above.

Values that have left in one request with a stop are still sent again with it, for its 45 cycles. The stop must not wait, and its id stands for the values too. Under a new id it could apply twice. To try: always send the stop first, which costs a second revision.

**Test:** `ACallsDeadline.EndsTheResendsOfAChangeWhoseSenderHasLeft` and `ACallsDeadline.DoesNotEndTheResendsOfAStop`. `ACallsDeadline.DISABLED_EndsTheResendsOfTheValuesBesideAStop` and `tests/open_bugs/cluster/an_abandoned_limit_is_sent_again_with_its_stop.py` show what is open.

**Cost:** If the unit's answers to an abandoned change are lost, the trail has its outcome half a second later.
