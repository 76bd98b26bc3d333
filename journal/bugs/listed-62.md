# LISTED-62: The judges' excuses have grown wider than the promises

**State:** open, not reached

**Found by:** a review of the project's own record ([tests-changed-for-scale](../tests-changed-for-scale.md), [tests-of-the-new-cycle](../tests-of-the-new-cycle.md), [format-12-review](../format-12-review.md)). It rests on that record, and has not been reproduced since.

**Showed:** They excuse a vouch before a disk swap, sensor stops within 3 s of a fault, an early spare after any cut, an unconfirmed step as a vote, and blades two cycles late. `real_turbine_test.py` restarts stops. Since the fix of [LISTED-55](listed-55.md), P6 judges no unit of a fault until its last signal has been sent. A stop with limits whose outcome is unknown may count as the stop alone, even with no hold and at a first attempt. The harness answers any question about two laws that differ. That hides breaches of P1, P4, P7 and P8.

**Cause:** Each excuse was widened in src/lab/check or tests/system/judge for one false alarm.

**Fix:** None yet. To try: narrow each to its cause, with a forged record that must fail.

**Test:** None yet. Each excuse needs a forged record of its own.

**Cost:** none
