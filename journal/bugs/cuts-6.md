# CUTS-6: After the plant's disk loses a `faulty_law` stop, a repeated rollout spreads that law

**State:** fixed

**Found by:** an independent test of power cuts and faults during the operator's procedures.

**Showed:** A faulty library latched the first turbine, and a repeat of the rollout was refused. The site lost power, and the plant its disk. The status still gave `faulty_law` as that turbine's `earlier_cause`, and `restart --unproven` rightly skipped it. The next repeat gave the law to every turbine and exited with 0, since the others were still starting while it watched them. That breaks G10, and showed in both runs. In a third, with a plant disk that only took no writes, the whole farm had latched two seconds later.

**Cause:** `may_have_tripped_under_its_law` in src/gateway/maintenance/fleet.cpp reads only the latch's present cause, which is `unproven`, and not `first_cause_of_stop`. The unit's own `law_fault` does not outlive a cold start.

**Fix:** A trip is judged by the stop's first cause.

**Test:** `ATrip.CountsAgainstItsLawAfterAPowerCutHasHiddenItsCause`.

**Cost:** The `unproven` stop is newer than any switch, so a law that such a turbine got after its trip is blamed too, until the turbine is restarted.
