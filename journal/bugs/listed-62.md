# LISTED-62: The judges' excuses have grown wider than the promises

**State:** open, tried

**Found by:** a review of the project's own record ([tests-changed-for-scale](../tests-changed-for-scale.md), [tests-of-the-new-cycle](../tests-of-the-new-cycle.md), [format-12-review](../format-12-review.md)). It rests on that record, and has not been reproduced since.

**Showed:** They excuse a vouch before a disk swap, sensor stops within 3 s of a fault, an early spare after any cut, an unconfirmed step as a vote, and blades two cycles late. `real_turbine_test.py` restarts stops. Since the fix of [LISTED-55](listed-55.md), P6 judges no unit of a fault until its last signal has been sent. The harness answers any question about two laws that differ. That hides breaches of P1, P4, P7 and P8.

**Cause:** Each excuse was widened in src/lab/check or tests/system/judge for one false alarm.

**Fix:** In part. A stop may lose its limits only in a hold of that time or after a delay, and in a hold only a higher limit. The excuses above remain. To try: narrow each to its cause, with a forged record that must fail.

**Test:** `tests/open_bugs/record/a_step_that_was_only_computed_counts_as_a_vote.py` shows one. The fixed part has `ALimitBesideAStop` in `tests/system/judge_test.py`.

**Cost:** none
