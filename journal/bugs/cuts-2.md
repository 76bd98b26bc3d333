# CUTS-2: A gateway that saw a stop only during an outage later holds or switches off turbines that lost nothing

**State:** open, tried

**Found by:** an independent test of power cuts and faults during the operator's procedures.

**Showed:** Gateway 1 started while two hosts were stalled, saw the `no_majority` stops, and was stopped. The hosts returned, and an operator restarted the turbines. After an orderly restart of the site with every disk, gateway 1 objected to every turbine: "its disks have lost saved orders". That breaks P15 and P16, and showed in three runs of three. In a run with `--plant-only`, where only the plant had restarted, the returning gateway switched every running turbine off.

**Cause:** `note_sighting` in src/gateway/link/watched_latch.cpp notes such a latch with `is_run_unsaved` and without `is_counted`, since it has heard no deciding replica. `has_counted_a_restart` can then never hold, so `may_be_lost` holds in any later run of the turbine. That code came with the fixes of [UNIT-1](unit-1.md) and [LATCH-1](latch-1.md), whose cost names only a needless `earlier_cause`.

**Fix:** A turbine obeys only in a run that its unit has saved. So a lone replica that confirmed the last obeyed command shows that the run was saved, and the latch then ends like any other. For a run without a command, a report names the last stop that an operator has lifted. Neither needs a raise of the format.

What remains: a gateway that has neither proof still restores the stop. That takes a stop from before the run's first command, seen only through a lone replica, and lifted unseen along with a later one. The same reports come if the turbine's disk lost the first stop before the unit had saved that run, and an operator lifted only the second. The turbine must then stay stopped. To try: have the gateway that takes a restart put the lifted stop into the ledger, as with [links of descent](../links-of-descent.md).

**Test:** `AWitnessOfASecondTrip.DISABLED_FromBeforeAnyCommandTakesItForLiftedAfterALaterOneToo` shows the remainder. For the rest: `AWitnessOfASecondTrip.ThatItSawOnlyInAnOutageTakesItForLiftedInALaterRun` and `AWitnessOfASecondTrip.FromBeforeAnyCommandTakesItForLiftedOnlyIfTheUnitNamesIt`.

**Cost:** none
