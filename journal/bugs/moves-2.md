# MOVES-2: One unfit spare keeps the sound spare from ever taking over

**State:** fixed

**Found by:** an independent test of drains, spares and growth.

**Showed:** The first of two spares could not reach the plant, and a host died. Both spares stayed idle, with no alarm, and the next host's loss stopped every turbine. By G3 a spare takes over.

**Cause:** src/core/unit/reconfiguration.cpp always picks the first spare that is heard, and never gives up a learner.

**Fix:** Each survivor gives a spare a turn of 5 to 6 s, or 10 s more under a library, and then wants the next one that has a candidate. The first attempt timed the move that the state shows. That passed over no spare, in the simulator or on real processes, so the time now runs for as long as the survivor wants a move.

**Test:** `ASpare.ThatCannotCatchUpIsPassedOver`.

**Cost:** A sound learner that needs longer than its turn is given up, if another spare is idle.
