# LISTED-33: A unit waits for an engineer if a staying replica dies as the turbine restarts in mid-move

**State:** open, not reached

**Found by:** a review of the project's own record ([model-of-the-built-cycle](../model-of-the-built-cycle.md)). It has been reproduced, as far as its test goes.

**Showed:** The turbine was never served again, though the old host, the spare and the third host were up. By the record, with the old host dead too, forcing does nothing. That breaks P4, P11 and G2.

**Cause:** src/core/unit/base_search.cpp finds no majority of either placement.

**Fix:** None yet. To try: let a force start from the staying replica and the learner.

**Test:** `tests/open_bugs/scenarios/replica-dies-as-the-turbine-restarts-in-a-move.toml`.

**Cost:** none
