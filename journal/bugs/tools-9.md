# TOOLS-9: `tidal init` takes a hand-written stage, and the reload latches turbines

**State:** fixed

**Found by:** an independent test of the operator's tools.

**Showed:** A `[[stage]]` that retires two hosts was added by hand. `tidal init` and every reload succeeded, and two of three turbines latched. By G17 it refuses edits that part replicas from their disks.

**Cause:** `keeps_placement` and `require_successor` in src/core/schedule/stage.cpp check only the earlier stages. So a stage may appear as finished, though no replica has moved.

**Fix:** A stage notes in `stage.lock` that it has moved its replicas. Without that note, no command hands out a config in which a stage has become finished. That also covers an `in_progress` that is deleted by hand.

**Test:** `Init.AStageIsFinishedOnlyByTheCommandThatHasMovedItsReplicas`.

**Cost:** Engineers who share a site must share its whole folder, and not only `array.toml`.
