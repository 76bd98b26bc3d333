# UNIT-3: A confirmation that had timed out started held turbines long afterwards

**State:** fixed

**Found by:** an independent test of the core.

**Showed:** The plant hung as an engineer confirmed, and the answer was `unknown`. Twenty seconds later the plant was restarted, and six to eight of eight turbines started.

**Cause:** A replica kept a testimony for ever, and aged a drain only by its own wakes. The turbine kept a note through any pause. A gateway could send a confirmation for two seconds after its answer.

**Fix:** A replica drops a testimony or a drain ten cycles after its arrival, or if its round trip shows that the network held it up. It forwards each once. The turbine drops a note if its next entry is over 50 cycles later. A gateway sends nothing after the deadline, and answers `unknown` only once the last copy has lapsed. The case was rerun with the absent gateway named, as [LISTED-5](listed-5.md) now demands.

**Test:** `AnOrderWithNoExpiry.IsDroppedAfterAPauseOrIfTheCyclesGoBack`, `ASampleLog.DropsANoteThatWaitedThroughAPauseOfThePlant`, `AColdStart.IsSentNoConfirmationThatItCouldTakeAfterTheAnswer`.

**Cost:** The answer about a silent unit comes 80 cycles later. The turbine's part acts only once its plant has been restarted.
