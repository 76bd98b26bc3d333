# LATCH-2: After a rollback and a second upgrade, stale notes erased a trip's cause

**State:** fixed

**Found by:** an independent test of the witness's fixes.

**Showed:** While the gateways ran 3bddfc9d, a turbine was restarted, tripped again and lost its disk. After the upgrade its `earlier_cause` was gone, and `restart --unproven` started it.

**Cause:** The fix of [UNIT-1](unit-1.md) caused it, and no release has it. The earlier release writes the entries and leaves the notes, so the new cause was paired with an old count of restarts.

**Fix:** A latch's note names its entry's point in history, and is dropped if the entry has moved on. The earlier release may see a trip without moving its entry, so besides that a count drops the cause under an `unproven` stop only if the gateway was looking at the counted latch until that stop came.

**Test:** `AWitnessOfASecondTrip.KeepsItsCauseThoughTheNotesAreOfTheFirst`, `AWitnessOfASecondTrip.LatchesItAgainAfterOldDisksThoughTheNotesAreOfTheFirst`, `AWitnessOfASecondTrip.KeepsItsCauseThoughAllElseIsOfTheFirst`.

**Cost:** An order to a latched turbine takes a second sync at each gateway. If a gateway is down from before a restart until the next `unproven` stop, the settled trip shows as its `earlier_cause`, and the turbine must be restarted by name.
