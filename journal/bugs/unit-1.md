# UNIT-1: An old plant disk lifts a trip that latched before the run's first pair

**State:** fixed

**Found by:** an independent test of the core.

**Showed:** A turbine latched `turbine_fault` while two hosts were down. The plant came back on a copy from before that run, and the turbine generated with no restart.

**Cause:** The unit never learns of a run that had no pair, so the proof before it stays valid. Earlier fixes had a replica or a gateway that saw the trip latch it again: see [the witness](../witness-without-guesses.md) and [asking the gateways](../asking-before-the-first-command.md). But a gateway that was silent for 0.3 s counted as having seen nothing.

**Fix:** Silence is no vouch. A proof that lay on a disk is admitted only once every gateway has cleared it, and after 5 s the turbine latches `unproven` instead. See [the design](../silence-is-no-vouch.md).

A trip that no replica and no gateway saw is beyond any design, since every disk and frame then equals those after an orderly stop. The device must latch its own faults, which [P6](../../docs/promises.md) states as an assumption.

**Test:** `AUnitWithASilentWitness.ObeysNothingAfterAnOldDiskHasLostATrip`. These guard the earlier fixes: `AUnitWithAWitness.ObeysNothingAfterAnOldDiskHasLostATripThatOnlyAGatewayRemembers`, `AUnitWithAWitness.ObeysNothingWhileOnlyAFollowerHearsOfALostTrip`, `AUnit.ObeysNothingAfterAnOldDiskHasLostATripThatOnlyOneReplicaSaw`, `ALatch.FromBeforeTheFirstPairHoldsTheUnitIfTheTurbinesDiskLosesIt`, `ALatch.ThatIsLostWithNoColdStartIsLatchedAgain`, `AUnit.MakesItsTurbineLatchALostStopOnceHoweverManyGatewaysAsk` and `RandomHistories.KeepATripThatAConfirmationDidNotKnowOf`.

**Cost:** If a plant restarts in order while a gateway is dead, its turbines need `tidal restart --unproven --without-gateway N`. The first fix caused [LATCH-1](latch-1.md), [LATCH-2](latch-2.md), [LATCH-4](latch-4.md), [LATCH-6](latch-6.md) and [CUTS-2](cuts-2.md).
