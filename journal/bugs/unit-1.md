# UNIT-1: An old plant disk lifts a trip that latched before the run's first pair

**State:** open, tried

**Found by:** an independent test of the core.

**Showed:** A turbine latched `turbine_fault` while two hosts were down. The plant came back on a copy from before that run, and the turbine generated with no restart.

**Cause:** The unit never learns of a run that had no pair, so the proof before it stays valid. The witness forgot a latch as soon as it was absent.

**Fix:** A gateway forgets a latch only once it is shown to have ended. Otherwise it objects, the turbine stays held, and a confirmation latches it again. That mends the case above: see [the witness](../witness-without-guesses.md). From format 13, a gateway also has a unit that made no cold start latch the stop again. And a history that a confirmation has joined no longer passes for the unit's own, which had lost 9 trips in 400,000 random histories. [The design](../format-13.md).

From format 13, a replica that heard the samples has the next base latch the stop again, before any command, and with no gateway.

Before a restarted turbine's first command, its replicas [ask the gateways](../asking-before-the-first-command.md). One that remembers the trip keeps the turbine from any command until it has latched again. That needs no raise of the format.

What remains is a trip that no node in reach remembers, and we hold that no fix is possible. The restored disk is then all that the unit can see of that run. It has the same bytes as after an orderly stop, and so has every frame. If no node remembers the trip, only refusing every proof would keep the turbine stopped, against P15. If only a gateway does that is dead, cut off or paused for 0.3 s, the unit would have to wait for it at every restart of a turbine, so that one dead gateway would stop turbines. That gateway has the stop latched again on its return.

**Test:** `AUnit.DISABLED_ObeysNothingAfterAnOldDiskHasLostATripThatNobodySaw`. These guard the rest: `AUnitWithAWitness.ObeysNothingAfterAnOldDiskHasLostATripThatOnlyAGatewayRemembers`, `AUnitWithAWitness.ObeysNothingWhileOnlyAFollowerHearsOfALostTrip`, `AUnitWithAWitness.NeedsNoGatewayAfterAnOrderlyRestartOfItsTurbine`, `AUnit.ObeysNothingAfterAnOldDiskHasLostATripThatOnlyOneReplicaSaw`, `ALatch.FromBeforeTheFirstPairHoldsTheUnitIfTheTurbinesDiskLosesIt`, `ALatch.ThatIsLostWithNoColdStartIsLatchedAgain`, `AUnit.MakesItsTurbineLatchALostStopOnceHoweverManyGatewaysAsk` and `RandomHistories.KeepATripThatAConfirmationDidNotKnowOf`.

**Cost:** A restarted turbine's first command waits for the next report's answer, or 0.3 s while a gateway is away. Gateways keep the files `witness-notes-N`, with one more sync after a cold start, a latch or a restart. A gateway whose note of a latch is from a joined history objects, even if that latch was lifted. The first fix caused [LATCH-1](latch-1.md), [LATCH-2](latch-2.md), [LATCH-4](latch-4.md), [LATCH-6](latch-6.md) and [CUTS-2](cuts-2.md).
