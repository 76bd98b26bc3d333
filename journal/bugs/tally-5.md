# TALLY-5: After a gateway's pause, a keyed order starts before the cycle that its answer names

**State:** fixed

**Found by:** an independent test of the clients' record, with paused gateways.

**Showed:** A gateway was paused for 0.4 s just after it had read a keyed order for all turbines, and the client repeated the order at the other. The first gateway then answered 200 with the common start 305, though each turbine had started in 275 and none was called late. The other's answer to the same key named the true start. That breaks O4, and O2's rule that a repeat gets the first answer. The order applied once. It showed in three runs of three, each within a few attempts, and once under random faults. It is what remains of [WITNESS-6](witness-6.md).

**Cause:** `KeyTable::claim` in src/gateway/link/key_table.cpp counts the expiry from the request's arrival and the start from the present, so after a pause the start is past the expiry. `allow_for_competing_claims` then takes the unit for one that is far behind, and corrects nothing. Nor does `Gateway::finish`, since `labelled` has put the claim's start into the submission. A repeat after partial answers named too late a start once too, probably since `Idempotency::keep_answer` adds their results after that correction.

**Fix:** A start that the gateway chooses for a claim is no later than its expiry. The answer is then corrected to the turbines' own start, as without a pause. A repeat that takes results from a partial answer also takes that answer's start, if it is the earlier.

**Test:** `IdempotencyKeys.ARepeatAtAGatewayThatWasPausedNamesNoCycleLaterThanTheChangeBegan` and `IdempotencyKeys.ARepeatAfterAPartialAnswerNamesNoCycleLaterThanTheChangeBegan`.

**Cost:** none
