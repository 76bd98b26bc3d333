# LISTED-59: Under overload the judge leaves up to 30% of starts and stops unjudged

**State:** open, not reached

**Found by:** a review of the project's own record ([tests-changed-for-scale](../tests-changed-for-scale.md)). It has been reproduced, as far as its test goes.

**Showed:** It used to leave 0.14%. Any keyed start within 25 s also excuses a turbine that runs after a stop. That hides breaches of O5 and O6.

**Cause:** tests/system/judge/promises.py cannot tell when an unanswered start reached a gateway.

**Fix:** None yet. To try: date each start by the trail, and fail a run that judges too few.

**Test:** `tests/open_bugs/record/an_earlier_keyed_start_excuses_a_lost_stop.py`, for the keyed start.

**Cost:** none
