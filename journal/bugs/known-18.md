# KNOWN-18: A spare is taken from the wrong zone, and the loss of one zone then stops turbines

**State:** open, not reached

**Showed:** Each zone has an idle spare. A host of zone 1 gets zone 0's. Zone 0 then fails, and 6 of 12 turbines latch a stop.

**Cause:** The choice of a spare in `src/core/unit/reconfiguration.cpp` ignores zones.

**Fix:** None yet.

**Test:** `tests/bugs/known/repro/spare_in_wrong_zone.py`, as an expected failure.

**Cost:** none
