# LISTED-33: A unit waits for an engineer if a staying replica dies as the turbine restarts in mid-move

**State:** open, not reached

**Found by:** a review of the project's own record ([model-of-the-built-cycle](../model-of-the-built-cycle.md)). It rests on that record, and has not been reproduced since.

**Showed:** With the old host dead too, forcing does nothing. That breaks P11 and G2.

**Cause:** src/core/unit/base_search.cpp finds no majority of either placement.

**Fix:** None yet. To try: let a force start from the staying replica and the learner.

**Test:** None yet. There has been no time to write one.

**Cost:** none
