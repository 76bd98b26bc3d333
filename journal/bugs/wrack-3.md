# WRACK-3: `tidal check` reported wrong commands after a library overran at one replica

**State:** fixed

**Found by:** an independent test, in all three drills of a library that leaks.

**Showed:** One replica's call took too long. The other two outvoted it, and it caught up, as designed. `tidal check` then expected a trip, and reported 963 breaches of P1.

**Cause:** The checker takes an overrun on trust from the records, and found it by the step's name. That name is the same at a replica that failed alone.

**Fix:** The record counts only if that replica's digest is the one that the unit decided.

**Test:** `NoFalseAlarm.ForALawThatOverranAtOneReplicaWhichWasOutvoted`.

**Cost:** none
