# NEW-35: After a site has gone back to old or empty disks, one disk from before that undoes a saved stop

**State:** open, not reached

**Showed:** In the promise check, seed 20131. The plant and all three replicas went back to old or empty
disks, so cycles were used again. A stop was saved after that. In a later power cut one replica came back
with a copy of its disk from before. The unit took that disk's setpoints with no engineer, and the turbine
started, though the other two disks and the turbine had the stop.

**Cause:** `ColdStartTally::add` takes the highest version, and generations are ordered by cycles. The
copy's generation is from a history that was given up, and is higher. Nothing checks that it descends from the
others' generation.

**Fix:** None yet. A cold start should be blocked if the newest disk is alone in a generation that
cannot be shown to follow that of the other disks.

**Test:** `tests/bugs/promises/repro/one_disk_from_before_a_total_loss_undoes_a_stop.sh`.

**Cost:** none
