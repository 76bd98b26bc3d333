# LISTED-59: Under overload the judge leaves up to 30% of starts and stops unjudged

**State:** fixed

**Found by:** a review of the project's own record ([tests-changed-for-scale](../tests-changed-for-scale.md)). It has been reproduced, as far as its test goes.

**Showed:** It used to leave 0.14%. Any keyed start within 25 s also excuses a turbine that runs after a stop. That hides breaches of O5 and O6.

**Cause:** tests/system/judge/promises.py cannot tell when an unanswered start reached a gateway.

**Fix:** A keyed start excuses a running turbine only if it was written after the stop, and either got a later revision or may repeat. The audit counts the races that it cannot judge because its clients stamped a start late. Above 3% it says "not judged" and exits with 77, which is no pass.

**Test:** `StartsAndStops` in `tests/system/judge_test.py`.

**Cost:** On a busy machine the audit can end without a verdict. One of three short runs did, beside compilers.
