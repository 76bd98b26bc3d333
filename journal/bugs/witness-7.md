# WITNESS-7: With an Idempotency-Key, a parameter that the law lacks is `saved`

**State:** fixed

**Found by:** an independent test of orders, holds and the export limit.

**Showed:** `derating_from_mm_s` at a `pitch_and_brake` turbine is refused as `other_law`. With a key it gets 200 and a start cycle, and the turbine does not derate. docs/api.md says that `saved` means in force.

**Cause:** src/gateway/link/gateway.cpp checks only first attempts, and no keyed order is one. The unit checks only that some law of the build takes the parameter.

**Fix:** A leader takes no parameter that the unit's law lacks. The request expires, and the gateway answers `other_law`. A repeat of one that applied before a switch still finds its receipt. The step is unchanged, so this needs no raise of the format.

**Test:** `AWaitingOrder.ThatMayBeARepeatSetsNoParameterOfAnotherLaw`.

**Cost:** With a key or an id, that refusal takes 45 cycles.
