# CUTS-2: A gateway that saw a stop only during an outage later holds or switches off turbines that lost nothing

**State:** open, tried

**Found by:** an independent test of power cuts and faults during the operator's procedures.

**Showed:** Gateway 1 started while two hosts were stalled, saw the `no_majority` stops, and was stopped. The hosts returned, and an operator restarted the turbines. After an orderly restart of the site with every disk, gateway 1 objected to every turbine: "its disks have lost saved orders". That breaks P15 and P16, and showed in three runs of three. In a run with `--plant-only`, where only the plant had restarted, the returning gateway switched every running turbine off.

**Cause:** `note_sighting` in src/gateway/link/watched_latch.cpp notes such a latch with `is_run_unsaved` and without `is_counted`, since it has heard no deciding replica. `has_counted_a_restart` can then never hold, so `may_be_lost` holds in any later run of the turbine. That code came with the fixes of [UNIT-1](unit-1.md) and [LATCH-1](latch-1.md), whose cost names only a needless `earlier_cause`.

**Fix:** A turbine obeys only in a run that its unit has saved. So a lone replica that confirmed the last obeyed command shows that the run was saved, and the latch then ends like any other. For a run without a command, a report names the last stop that an operator has lifted. Neither needs a raise of the format.

Gateways also keep each stop that they see a unit name in their ledger, so one that was away for several [learns them from the others](../links-of-descent.md#stops-that-have-ended).

What remains: no gateway that saw the stop lifted is in reach when this one returns, or has been since. It also takes a stop from before the run's first command, seen only through a lone replica, and lifted along with a later one. We hold that no fix is possible. The same reports come if the turbine's disk lost the first stop before the unit had saved that run, and an operator lifted only the second. The turbine must then stay stopped. Only a list of every lifted stop tells the two apart, and a unit's state is bounded.

**Test:** `AWitnessOfASecondTrip.DISABLED_FromBeforeAnyCommandTakesItForLiftedAfterALaterOneToo` shows the remainder. For the rest: `ALatch.ThatWasLiftedBeforeAnotherIsSettledForAGatewayThatReturns`, `AWitnessOfASecondTrip.TakesItForLiftedOnlyIfAnotherSawThatInTheUnitsOwnPast`, `AWitnessOfASecondTrip.ThatItSawOnlyInAnOutageTakesItForLiftedInALaterRun` and `AWitnessOfASecondTrip.FromBeforeAnyCommandTakesItForLiftedOnlyIfTheUnitNamesIt`.

**Cost:** Each restart of a turbine by an operator adds about 40 bytes for each gateway to the accounts ledger, for good. A left-out gateway that returns may hold a turbine until its ledger has caught up.
