# LISTED-65: Tests skip without root, real time or ROSCO, and the trials are out of date

**State:** open, not reached

**Found by:** a review of the project's own record ([promise-check-runs](../promise-check-runs.md)). It rests on that record, and has not been reproduced since.

**Showed:** No batch of trials is on record since the witness last changed. The last check left out P13, P14, P19 to P21, R1 to R10 and most of D.

**Cause:** A skip counts as success, and the trials are run by hand.

**Fix:** None yet. To try: fail CI on a skip for want of a tool, and run the trials in it.

**Test:** None yet. It is a gap in the tests, which only the missing tests would show.

**Cost:** none
