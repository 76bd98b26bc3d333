# NEW-44: A turbine that is added to a stopped farm is let start, if it cold-starts again before its stop is saved

**State:** fixed

**Showed:** A stopped farm grew while the gateways heard none of its older units. The hosts and the plant then
lost power. Afterwards the new turbine was confirmed with its default order to run. This was what was left of
[KNOWN-14](known-14.md).

**Cause:** A gateway knows a new unit only by its first generation. It sends the stop at once if it hears that
the farm is stopped, so the window is a few cycles, or as long as it hears no older unit.

**Fix:** An added turbine counts as new after any cold start, as long as it has had no change but for its first share
of the export limit. It is then stopped once all the other turbines are known to be. A second change before that
stop, such as a limit from an operator, is taken to show that somebody has seen to it.

**Test:** `MaintenanceLocks.AreNotConfirmedAtAnAddedTurbineOfAStoppedFarmAfterItsSecondColdStart`, and
`tests/bugs/promises/repro/added_turbine_runs_in_a_stopped_farm_after_a_power_cut.py`.

**Cost:** An added turbine that has long run without any order is stopped too, and that is audited, if it cold-starts while
all the others are stopped, or are such turbines too. That stop has no condition, so if it is delayed it can undo a start.
While the only others that may run are unheard, it waits for them or for `tidal confirm-locks`.
