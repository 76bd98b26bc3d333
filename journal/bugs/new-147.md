# NEW-147: In format 10, the values beside a stop with a key or an id can overwrite a newer limit after a gateway hangs

**State:** open, not reached

**Found by:** review

**Showed:** The steps of [NEW-131](new-131.md), in a site whose format has not been raised.

**Cause:** A labelled stop that has expired is issued again under an id that every gateway derives alike. The previous release
sends that successor with its values, so in format 10 this one must too.

**Fix:** None. Without its values, a successor would be `saved` for a gateway that sent it whole. Under a new id, the stop could apply twice and
undo a start. Raising the format ends the case, and so does sending a stop and its values as two orders.

**Test:** `tests/bugs/promises/repro/values_of_a_keyed_stop_apply_late_in_format_10.py`, as an expected failure.

**Cost:** none
