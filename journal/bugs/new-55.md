# NEW-55: A released stop comes back from a replica's old disk, and the checker then expects a plant with a full disk to have saved it

**State:** open, not reached

**Showed:** Seed 3529561868340398, with bad disks at the plant, breaks P6: "the stop of cycle 162 did not outlive its plant". The
turbine does not run without a restart. The stop is missing from one sample, and a replica gives it back in that same cycle.

**Cause:** An operator releases the stop in cycle 629. The plant and all three replicas then restart, and one replica has an old disk on
which that stop is still saved. Only the turbine's memory knew of the release, so it takes the stop back
([KNOWN-3](known-3.md)). That is safe, but needs a second restart. The plant's disk is full by then, and the plant crashes again.

P6 asks the plant itself to remember only a stop that it had time, and a working disk, to save. `check_stops_outlive_plant` counts that
time over every sample that names the stop, so also over those from before the release. Without the full disk, every promise holds.

**Fix:** None yet. The checker could count only the samples since the stop last began. To refuse a released stop, the turbine would
have to save the last release, which changes its store.

**Test:** `tests/bugs/sim/repro/released_stop_returns_to_a_plant_that_cannot_save_it.sh`, as an expected failure.

**Cost:** none
