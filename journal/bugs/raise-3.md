# RAISE-3: A held turbine drops the limits beside a stop, and the answer does not say so

**State:** fixed

**Found by:** an independent test of format 13 and the fixes that came with it.

**Showed:** A held turbine got a stop with 50 kW and a higher speed limit. The answer was a 409 with the outcome `saved` and the detail "it may be locked, as its locks are not confirmed since its cold start". The power limit stayed at 500 kW. Neither the answer nor the trail says that any value was left out, and `tidal set --stop --power` with a higher limit prints the same words. By docs/api.md `saved` means in force, and by C5 the trail has the outcome. It showed in three runs of three, and not without the higher limit.

**Cause:** The fix of [WITNESS-10](witness-10.md) caused it; before it, both limits apply. `note_omission` gives the reason `locked` and the detail "only the stop, and not the other values". `LockRoutes::name_holders` in src/gateway/locks/routes.cpp replaces the detail of every result with that reason. And `without` in src/core/unit/setpoint_state.cpp drops the lower limit with the higher one.

**Fix:** A saved stop keeps its detail, in the answer and in the trail. The lower limit still goes with the higher one, as it does in an order without a stop.

**Test:** `AColdStart.ThatIsHeldSaysThatItTookOnlyTheStop`.

**Cost:** None.
