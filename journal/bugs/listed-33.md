# LISTED-33: A unit waits for an engineer if a staying replica dies as the turbine restarts in mid-move

**State:** open, tried

**Found by:** a review of the project's own record ([model-of-the-built-cycle](../model-of-the-built-cycle.md)). It has been reproduced, as far as its test goes.

**Showed:** The turbine was never served again, though the old host, the spare and the third host were up. By the record, with the old host dead too, forcing does nothing. That breaks P4, P11 and G2.

**Cause:** src/core/unit/base_search.cpp finds no majority of either placement.

**Fix:** None yet. We tried to let two old members go on with the decision kept, unless one of them has seated the new host. [The model](../../spec/sample-log/README.md) then loses an acknowledged order, with `RUNS=2 MOVES=1 LOST=1 WAIT=1 SLOW=1` and with `RUNS=2 MOVES=1 FORCED=1`: the third replica has turned to the new hosts, and goes on with the spare. To count the learner as a member would let a base drop an order that a pair has obeyed. The unit stays blocked, and says so, until the dead replica is back.

**Test:** `tests/open_bugs/scenarios/replica-dies-as-the-turbine-restarts-in-a-move.toml`.

**Cost:** none
