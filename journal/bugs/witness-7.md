# WITNESS-7: With an Idempotency-Key, a parameter that the law lacks is `saved`

**State:** open, not reached

**Found by:** an independent test of orders, holds and the export limit.

**Showed:** `derating_from_mm_s` at a `pitch_and_brake` turbine is refused as `other_law`. With a key it gets 200 and a start cycle, and the turbine does not derate. docs/api.md says that `saved` means in force.

**Cause:** src/gateway/link/gateway.cpp checks only first attempts, and no keyed order is one. The unit checks only that some law of the build takes the parameter.

**Fix:** None yet. To try: have the unit refuse another law's parameter. That needs a new format.

**Test:** `tests/open_bugs/cluster/a_keyed_parameter_is_saved_for_a_law_that_lacks_it.py`.

**Cost:** none
