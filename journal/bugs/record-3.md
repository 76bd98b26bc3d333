# RECORD-3: A gateway shows a lower revision than it has just acknowledged for a key

**State:** fixed

**Found by:** an independent check of clients' requests against the promises, on real processes.

**Showed:** A gateway that had missed reports for under 0.4 s replayed the other's answer, with revision 1. Its next status showed revision 0 as current.

**Cause:** A replayed answer never reached the gateway's view. The judge skipped replays.

**Fix:** The view notes the replayed revision, and leaves out that turbine's setpoints until it has heard as much. The judge's exception is gone.

**Test:** `IdempotencyKeys.ThatAreReplayedLeaveNoLowerRevisionInTheStatus`, and `revisions_shown_never_fall` in the judge.

**Cost:** none
