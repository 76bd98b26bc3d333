# SHOAL-9: The judges check only part of an automatic restart, and trust a turbine's word on a proof test

**State:** open, not reached

**Found by:** an independent reading of the changed tests.

**Showed:** Nothing yet. Neither judge checks that two disks had counted a restart. `tidal check` sees a standing alarm only in the five standard inputs, and the outside judge sees none.
The outside judge also passes a wait in which it read no status. And `tidal check` excuses turning blades under any stop, for any time, if the sample says that a proof test turns them.

**Cause:** The records have neither the disks' counts nor the turbine's own alarms, and they do not say who began a proof test.

**Fix:** None yet. Unit tests, planted bugs and the model cover the rules of restarts themselves.

**Test:** None yet. A forged record cannot lack what no record has.

**Cost:** none
