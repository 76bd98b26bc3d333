# UNIT-1: An old plant disk lifts a trip that latched before the run's first pair

**State:** open, tried

**Found by:** an independent test of the core.

**Showed:** A turbine latched `turbine_fault` while two hosts were down. The plant came back on a copy from before that run, and the turbine generated with no restart.

**Cause:** The unit never learns of a run that had no pair, so the proof before it stays valid. The witness forgot a latch as soon as it was absent.

**Fix:** A gateway forgets a latch only once it is shown to have ended. Otherwise it objects, the turbine stays held, and a confirmation latches it again. That mends the case above: see [the witness](../witness-without-guesses.md). From format 13, a gateway also has a unit that made no cold start latch the stop again. And a history that a confirmation has joined no longer passes for the unit's own, which had lost 9 trips in 400,000 random histories. [The design](../format-13.md).

From format 13, a replica that heard the samples has the next base latch the stop again, before any command, and with no gateway.

What remains is a trip that no node which takes part in that search still remembers. If a gateway does, the turbine is commanded until that gateway's request applies. If none does, no fix is possible: the restored disk is all that is left of that run, and nothing can tell it from a plant that was never started. To refuse every proof would stop each turbine at each restart, against P15. To try, where a gateway remembers the trip: ask the gateways before the first command.

**Test:** `AUnit.DISABLED_ObeysNothingAfterAnOldDiskHasLostATripThatNobodySaw`. These guard the rest: `AUnit.ObeysNothingAfterAnOldDiskHasLostATripThatOnlyOneReplicaSaw`, `ALatch.FromBeforeTheFirstPairHoldsTheUnitIfTheTurbinesDiskLosesIt`, `ALatch.ThatIsLostWithNoColdStartIsLatchedAgain`, `AUnit.MakesItsTurbineLatchALostStopOnceHoweverManyGatewaysAsk` and `RandomHistories.KeepATripThatAConfirmationDidNotKnowOf`.

**Cost:** Gateways keep the files `witness-notes-N`, with one more sync after a cold start, a latch or a restart. A gateway whose note of a latch is from a joined history objects, even if that latch was lifted. The first fix caused [LATCH-1](latch-1.md), [LATCH-2](latch-2.md), [LATCH-4](latch-4.md), [LATCH-6](latch-6.md) and [CUTS-2](cuts-2.md).
