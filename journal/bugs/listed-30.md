# LISTED-30: A replica that spins while its mailbox says asleep holds its core

**State:** open, not reached

**Found by:** a review of the project's own record ([communication-controller](../communication-controller.md)). It rests on that record, and has not been reproduced since.

**Showed:** The other replicas on that core wait. A stopped supervisor guards nothing either. That breaks P20.

**Cause:** src/site/supervisor/lane_guardian.cpp believes the mailbox.

**Fix:** None yet. To try: go by CPU time.

**Test:** None yet. It needs a controller that is built to spin there.

**Cost:** none
