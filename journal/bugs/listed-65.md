# LISTED-65: Tests skip without root, real time or ROSCO, and the trials are out of date

**State:** open, tried

**Found by:** a review of the project's own record ([promise-check-runs](../promise-check-runs.md)). It rests on that record, and has not been reproduced since.

**Showed:** No batch of trials is on record since the witness last changed. The last check left out P13, P14, P19 to P21, R1 to R10 and most of D.

**Cause:** A skip counts as success, and the trials are run by hand.

**Fix:** In part. CI ends by listing all that it skipped. All 175 trials ran on 8b8857f3 with seed 971102, beside compilers: 174 held, one of them after a port to the manual's new steps for a second network. `right_disks_need_nobody` broke, as [HOLD-4](hold-4.md) describes. What remains: a skip for want of a tool does not fail CI, and CI runs only some of the trials. We have too few runs to say that the rest never fail by chance.

**Test:** None yet. It is a gap in the tests, which only the missing tests would show.

**Cost:** none
