# KNOWN-17: A keyed repeat for "all" gets a 422 after the array has grown

**State:** fixed

**Found by:** the audit.

**Showed:** The repeat was refused and audited so, though its first attempt was saved.

**Cause:** "All" was expanded anew for each attempt.

**Fix:** The claim keeps the list, and a repeat is read with it.

**Test:** `IdempotencyKeys.ARepeatForAllGetsTheFirstAnswerThoughATurbineWasRetired`.

**Cost:** A claim is a little larger.

**Attacked:** Broke at a gateway that did not have the new plan yet, which still answered 422. It
now answers 503 (`IdempotencyKeys.ARepeatIsNotRefusedByAGatewayThatHasYetToLearnOfNewTurbines`).
