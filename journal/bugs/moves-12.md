# MOVES-12: `tidal grow` refuses its own plan as an "unsound schedule"

**State:** fixed

**Found by:** an independent test of drains, spares and growth.

**Showed:** After four stages a host could not be added, and no repeat helps. About 2,900 other random stages did not show it. G5 promises growth.

**Cause:** src/core/schedule/rebalance.cpp ends in a local minimum, with a fixed seed.

**Fix:** A search that ends unbalanced is repeated with up to 32 other streams. Every stage that was accepted before keeps its plan, since its first search was balanced.

**Test:** `AStage.IsPlannedAnewIfTheFirstSearchEndsUnbalanced`. The first case writes its stages by hand, which `tidal init` now refuses for machines that lack them. A copy that first removes the machines' folders shows the bug at 3bddfc9d, and passes now.

**Cost:** An earlier build cannot plan a config with such a stage, so a rollback is then refused.
