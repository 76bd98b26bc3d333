# LISTED-49: An aborted rehearsal reports saved limits as lost

**State:** fixed

**Found by:** a run of `deploy/rehearsal/run` that was torn down, and printed "5 lost".

**Showed:** With a stand-in for `tidal` that saves every limit and then stops answering, the operators count one loss for each turbine.

**Cause:** The rehearsal was wrong: a status that could not be read counted as one that lacks the limit. That run's records are gone, so this cause is likely, and not proven.

**Fix:** A limit is `lost` only if the status shows another, and otherwise `unread`. Either fails the rehearsal.

**Test:** `tests/system/harness_test.py`, in `ASavedLimit`.

**Cost:** none
