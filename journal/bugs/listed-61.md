# LISTED-61: The witness's oracle follows no latch, law or parameter, and CI lacks the trials

**State:** open, not reached

**Found by:** a review of the project's own record ([simulated-gateways](../simulated-gateways.md), [witness](../witness.md)). It rests on that record, and has not been reproduced since.

**Showed:** Whole gateways never meet a move, stage or upgrade in the simulator. CI has no audit with two networks or PLCs. The search that found [LISTED-1](listed-1.md) was not kept. That hides breaches of P16, P17, N3 and R2.

**Cause:** src/lab/sim/witness_oracle.cpp follows only locks, stops and limits.

**Fix:** None yet. To try: keep a search of histories in CI, on the real `Witness`, with latches, laws and shares.

**Test:** None yet. It is a gap in the tests, which only the missing tests would show.

**Cost:** none
