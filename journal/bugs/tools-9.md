# TOOLS-9: `tidal init` takes a hand-written stage, and the reload latches turbines

**State:** open, not reached

**Found by:** an independent test of the operator's tools.

**Showed:** A `[[stage]]` that retires two hosts was added by hand. `tidal init` and every reload succeeded, and two of three turbines latched. By G17 it refuses edits that part replicas from their disks.

**Cause:** `keeps_placement` and `require_successor` in src/core/schedule/stage.cpp check only the earlier stages. So a stage may appear as finished, though no replica has moved.

**Fix:** None yet. To try: refuse a finished stage that was never in progress.

**Test:** `tests/open_bugs/moves/init_takes_a_stage_whose_replicas_never_moved.py`.

**Cost:** none
