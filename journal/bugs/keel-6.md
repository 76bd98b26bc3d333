# KEEL-6: A switch of law that was made is answered as not made, and a sound replica is blamed

**State:** fixed

**Found by:** an independent test of delayed frames, and of the fix of [RAISE-4](raise-4.md).

**Showed:** The hosts' frames took 390 ms to the gateways. A switch of law got 409, "0 of 1 turbines run storm_control", which by the API means that the unit did not switch. It had. The reason was that "its unit is not deciding", or that a sound replica "is not reintegrated or has a failing disk". That breaks O8 and G10, and the engineer takes the old law to be in service. It showed in three runs of three, and not at 300 ms. It also showed in two runs of two when those frames were simply dropped from the start of the call. 3bddfc9d does the same, so no fix caused it.

**Cause:** When its time is up, `poll_unit` in src/gateway/link/reconfigurer.cpp calls `failure_of`, which explains a failure from whichever reports are fresh at that moment. It does not ask whether the order was sent and its outcome unseen, as `unseen_switch` does with `has_lost_sight`.

**Fix:** For a switch of law, any report that was sent after the call began will do, fresh or not. One lets the order go out, and two that show the law saved end the call. When the time is up, a unit that was sent an order and has no current report is `unknown`. So is one that has decided on the law or the format, and was not seen to save and run it. The answer is then 504, as it now is after a hang, and each setback has an `outcome`.

**Test:** `AReconfiguration.OfALawIsReachedThoughNoTwoReportsOfThatAreFreshAtOnce` and `AReconfiguration.OfALawIsUnknownIfItsUnitHasDecidedOnItOrFallenSilent`.

**Cost:** A program that expects only 409 from a switch, a move or a raise must expect 504 too.
