# LISTED-34: A gateway's overload feeds itself

**State:** fixed

**Found by:** a review of the project's own record ([gateway-cost](../gateway-cost.md), [separate-servers](../separate-servers.md), [durable-before-ordered](../durable-before-ordered.md)). It rests on that record, and has not been reproduced since.

**Showed:** That was seen at 2,000 turbines, and at 200 TLS connections a second. Checking a full trail takes 75 s, and an upgrade waits 60. That breaks C12, O8 and G6. On a machine that was also compiling, `PromisesHoldUnderLoadAndFaults` once got no answers for 100 s. Its judge then found 12 revisions with no request. Those that we looked at fell in that time, in which it could not date requests. That is not traced further.

**Cause:** One loop does all the work (src/gateway/http/event_loop.cpp), and clients that time out connect again.

**Fix:** A client that has given up while its connection queued no longer costs a TLS handshake. An upgrade no longer waits while a gateway checks its trail: /api/v1/gateways says `others_may_restart` before that has ended.

A read whose client has left is answered with 503, and costs no work. A client that has closed only its sending half looks the same, so a reader counts as gone only once its call has waited for 250 ms. The collapse itself has not been reproduced, before or after, and a gateway that is short of CPU still lets orders expire.

**Test:** `ACallsDeadline.SparesTheWorkOfAReadWhoseClientHasLeft` is the bug's own case, and `AReader.ThatHasClosedItsSendingHalfCountsAsGoneOnlyAfterALongWait` holds the 250 ms. The other parts have `Tls.AClientThatGaveUpWhileItQueuedCostsNoHandshake` and `AnOnlyGateway.LetsAnUpgradeGoOnBeforeItsTrailHasBeenScrubbed`.

**Cost:** none
