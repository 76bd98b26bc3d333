# NEW-5: A spare is given a replica whose host has just been drained

**State:** fixed

**Found by:** a campaign of seeds.

**Showed:** Seed 474 on overloaded machines broke P7: a replica moved to a spare though its host was
drained.

**Cause:** Replicas choose a move at the close of one cycle. The leader proposed it on a state in
which a drain had been decided since.

**Fix:** The leader checks the drain again, in the state that it builds on.

**Test:** `Roles.AMoveThatWasChosenBeforeADrainIsNotProposedAfterIt`, with the bug planted back.

**Cost:** None.

**Attacked:** A dead host was drained at 30 moments, 10 ms apart, around the spare's takeover. P7
held in each.
