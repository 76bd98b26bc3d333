# NEW-44: A turbine that is added to a stopped farm is let start, if it cold-starts again before its stop is saved

**State:** open, not reached

**Showed:** A stopped farm grew while the gateways heard none of its older units. The hosts and the plant then
lost power. Afterwards the new turbine was confirmed with its default order to run. This is what is left of
[KNOWN-14](known-14.md).

**Cause:** A gateway knows a new unit only by its first generation. It sends the stop at once if it hears that
the farm is stopped, so the window is a few cycles, or as long as it hears no older unit.

**Fix:** None. The unit would have to save whether it has ever been confirmed, and a proposal has no room for
that. To stop every added turbine that has had no order would also stop those that have long been running.

**Test:** `tests/bugs/promises/repro/added_turbine_runs_in_a_stopped_farm_after_a_power_cut.py`, as an
expected failure.

**Cost:** none
