# ORDERS-9: `tidal set` prints "refused" for what its retry applied

**State:** fixed

**Found by:** the audit.

**Showed:** One gateway refused a turbine as busy, and the retry at the other applied the change
there.

**Cause:** The client kept one whole answer, the first with the fewest unknowns.

**Fix:** Answers are merged turbine by turbine, and a gateway's own refusal becomes unknown once
another has been asked.

**Test:** `AClientOfTwoGateways.AChangeThatOneRefusedIsNotCalledRefusedOnceTheOtherWasAsked`.

**Cost:** None.

**Attacked:** Broke for `locked`, which a gateway can also say by itself, and which the command line
and the console took for the unit's word. Such a refusal now says `unsent`, and is unknown once
another gateway has been asked
(`AClientOfTwoGateways.OnlyAUnitsRefusalForALockStandsOnceTheOtherWasAsked`,
`console/test/certainty.test.ts`).
