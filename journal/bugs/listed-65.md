# LISTED-65: CI runs few of the trials, and tests skip without root or real time

**State:** open, tried

**Found by:** a review of the project's own record ([promise-check-runs](../promise-check-runs.md)). It rests on that record, and has not been reproduced since.

**Showed:** No batch of trials is on record since the witness last changed. The last check left out P13, P14, P19 to P21, R1 to R10 and most of D.

**Cause:** A skip counts as success, and the trials are run by hand.

**Fix:** In part. CI ends by listing all that it skipped, and fails if a test lacked a tool that CI installs. That includes ROSCO, wherever there is a micromamba to install it with. The cases of open bugs that need the last release now run in CI.

All 175 trials ran on 8b8857f3 with seed 971102, beside compilers: 174 held, one of them after a port to the manual's new steps for a second network. `right_disks_need_nobody` broke, as [HOLD-4](hold-4.md) describes. What remains: CI runs 23 of 181 trials. We have too few runs to say that the rest never fail by chance. A skip for want of root or real-time priority is only listed.

**Test:** `tests/open_bugs/unit/ci_leaves_trials_out.py` counts the promises that have trials, but none in CI. `TheListOfSkips` in `tests/system/harness_test.py` guards the fixed part.

**Cost:** none
