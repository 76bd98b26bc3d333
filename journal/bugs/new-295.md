# NEW-295: A turbine that falls silent during a stage holds that stage up until it is repaired

**State:** open, not reached

**Found by:** a tester of the operator's tools.

**Showed:** A turbine's cable broke for good after a stage had begun, and before its replica had moved. The stage could not finish, and no other could
begin, not even that turbine's retirement. The other turbines run on, and nothing is lost. This is left of [NEW-292](new-292.md).

**Cause:** A unit without samples decides nothing, and a stage can be neither changed nor taken back.

**Fix:** None. A retirement would have to join the stage in progress, and so change a plan that some machines have already taken.

**Test:** `tests/bugs/site/repro/turbine_that_falls_silent_wedges_a_stage.py`, as an expected failure.

**Cost:** None.
