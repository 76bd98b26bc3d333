# LISTED-10: A power cut loses the trail's entries of stops and locks

**State:** fixed

**Found by:** a review of the project's own record ([durable-before-ordered](../durable-before-ordered.md), [NEW-268](new-268.md), [NOISE-5](noise-5.md)). It has been reproduced, as far as its test goes.

**Showed:** An acknowledged stop or lock, or on failed disks a lower limit, has no entry or stays `begun`. An audit saw one in 620,642. `stop.found` has no author, and waits for every gateway. That breaks C5.

**Cause:** A stop was answered before its entry was synced (src/gateway/store/audit_trail.cpp).

**Fix:** The stop still leaves at once. The router holds the answer to any stop or lock, over Modbus too, until some gateway's disk has its entry and outcome.

It cannot hold it for good, since a stop must work with no disk at all. So after a second, or if every disk has failed, the answer leaves, and calls nothing saved. A turbine's result is `unknown` with the reason `unwitnessed`, which says that it was applied. A ledger's receipt keeps its status and its token, and has the outcome `unknown`. Any other answer is a 504. That holds for every change whose entry is on no disk, such as a lower limit that has passed failed disks. It is done in one place, src/gateway/orders/unrecorded_answer.cpp, through which every interface's answers go. A header that said so came first, but neither the console nor the bridge showed it.

A browser's second copy of a call used to be answered before the trail's disk, and now gets the first copy's final answer. Among several gateways' answers, the command line and the console prefer one that says that the order was applied.

**Test:** `AStalledTrail.LetsNoStopOrLockBeCalledSavedWithoutItsEntry`, `AStalledTrail.LetsNoLowerLimitBeCalledSavedWithoutItsEntry` and `APowerCut.LosesNoEntryOfAStopThatWasAnswered`.

**Cost:** A stop's answer takes one more sync. While no disk takes the trail, a stop exits with 1 at the command line, gets exception 11 over Modbus and `BadTimeout` over OPC UA, and the console gives it three times.
