# TALLY-4: A gateway shows a lower revision than the conflict that it has just replayed

**State:** fixed

**Found by:** an independent test of the clients' record, with delayed frames.

**Showed:** A gateway that had missed reports for under 0.4 s replayed the other's answer to a keyed order. That was a conflict, whose `current` had revision 1. Its next status showed revision 0, with the older limit. So a client that looks again and retries meets the same conflict. That breaks S2. It showed in ten attempts of ten, and once under random faults. It is what remains of [RECORD-3](record-3.md).

**Cause:** `Gateway::note_replayed` in src/gateway/link/gateway.cpp notes only the revisions of `saved` results, and not those under `current`.

**Fix:** A replayed conflict's `current` counts as a revision that this gateway has shown. Until its unit reports that revision, the status has none.

**Test:** `IdempotencyKeys.ThatReplayAConflictLeaveNoLowerRevisionInTheStatus`.

**Cost:** none
