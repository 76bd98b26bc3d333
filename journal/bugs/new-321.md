# NEW-321: With a plant's disk from a history that was given up, a latched turbine runs on if the only replica that saw the stop returns late, and cut off

**State:** open, tried

**Found by:** review of the fix of [NEW-298](new-298.md), and then shown on real processes.

**Showed:** As in NEW-298, but that replica was down until the other two had started the turbine. It came back cut off from them, and the turbine ran on.
It stops when the replica rejoins ([NEW-241](new-241.md)).

**Cause:** The replica did not see the turbine restart.

**Fix:** NEW-298 mends the cases in which it did. Here it has an old stop on its disk, no peers, and a running turbine with a later release. Any replica that returns
from a long repair to a sound unit can have exactly that state. To stop would let that one replica stop a running turbine, which P4 forbids.

**Test:** `tests/bugs/promises/repro/latched_stop_is_suspended_if_its_only_witness_returns_late_and_cut_off.py`, as an expected failure.

**Cost:** None.

**Attacked:** Only read, at aa4c43fa; its script was not run. It is not all that is left of NEW-298: a replica that did see the restart, but hears
just one peer and is heard by none, also lets the turbine run (NEW-353).
