# DEADLINE-5: A limit whose sender has left is sent again, and undoes a later, lower one

**State:** fixed

**Found by:** an independent test of the orders' deadline, on real processes.

**Showed:** A gateway's frames were lost for 0.2 s. A client sent it 500 kW, closed after 50 ms, and had the other gateway save 50 kW. The link healed, and the limit was 500 kW. An order to run did the same.

**Cause:** Only the first sending looked for the sender. No fix of this round caused it: 3bddfc9d does the same. The fixes of [WITNESS-2](witness-2.md) and [WITNESS-4](witness-4.md) had missed it.

**Fix:** Every sending looks. An abandoned change is sent again only once its unit has reported a cycle past the expiry, so that the trail still gets its outcome. A stop is sent again at once, but marked, and from format 13 the unit then leaves out the limits beside it. [The design](../format-13.md).

**Test:** `ACallsDeadline.EndsTheResendsOfAChangeWhoseSenderHasLeft`, `ACallsDeadline.DoesNotEndTheResendsOfAStop`, `ACallsDeadline.EndsTheResendsOfTheValuesBesideAStop` and `AStopWithALimit.*`.

**Cost:** If the unit's answers to an abandoned change are lost, the trail has its outcome half a second later.
