# UNIT-1: An old plant disk lifts a trip that latched before the run's first pair

**State:** open, tried

**Found by:** an independent test of the core.

**Showed:** A turbine latched `turbine_fault` while two hosts were down. The plant came back on a copy from before that run, and the turbine generated with no restart.

**Cause:** The unit never learns of a run that had no pair, so the proof before it stays valid. The witness forgot a latch as soon as it was absent.

**Fix:** A gateway forgets a latch only once it is shown to have ended. Otherwise it objects, the turbine stays held, and a confirmation latches it again. That mends the case above. [The design](../witness-without-guesses.md).

It does not cover a trip that only a gateway of 3bddfc9d saw. Three parts are open. If the unit makes no cold start, it takes no objection. The gateway then switches the turbine off, with an audit entry, but the turbine is commanded until that stop applies, and an order to run lifts it. A latch needs the step to take a refutation at any time, and so a new format. A latch raises no mark, so a gateway whose disk with the trip comes back after a confirmation without it takes the joined history for its own. And if no gateway saw the trip, nothing notices: the turbine would have to have its run saved before it reads a sensor.

**Test:** `ALatch.FromBeforeTheFirstPairHoldsTheUnitIfTheTurbinesDiskLosesIt`, `ALatch.ThatIsLostWithNoColdStartHasItsTurbineSwitchedOffOnce`. What is open: `ALatch.DISABLED_ThatIsLostWithNoColdStartIsLatchedAgain`, `RandomHistories.DISABLED_KeepATripThatAConfirmationDidNotKnowOf`.

**Cost:** Gateways keep the files `witness-notes-N`, with one more sync after a cold start, a latch or a restart. The fix caused [LATCH-1](latch-1.md), [LATCH-2](latch-2.md) and [LATCH-6](latch-6.md), which are fixed, and [LATCH-4](latch-4.md), which is open.
