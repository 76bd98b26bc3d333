# NEW-298: With a plant's disk from a history that was given up, a latched turbine runs while the only replica that saw the stop is cut off from its peers

**State:** open, tried

**Found by:** a tester of the fix of [NEW-241](new-241.md).

**Showed:** As in NEW-241, but that replica could still not hear its peers when the plant had restarted. The turbine made 493 kW with no restart, until the replica rejoined.

**Cause:** The replica offers the stop anew only once its unit shows that the turbine's last release was never ordered.

**Fix:** NEW-241 keeps the stop, and ends the run when the replica rejoins. Until then it holds an old stop, and sees a turbine with a later release, just as in
[NEW-55](new-55.md), where the turbine must run. To stop it at once would undo that fix, and was not built.

**Test:** `tests/bugs/promises/repro/latched_stop_is_suspended_while_the_replica_that_saw_it_is_cut_off.py`, as an expected failure.

**Cost:** none
