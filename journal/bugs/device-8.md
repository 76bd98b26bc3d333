# DEVICE-8: A frozen pitch sensor is never found while the turbine runs

**State:** fixed

**Found by:** an independent test of real turbines, against a mock PLC.

**Showed:** Frozen at 11°, the reading stays `good`, and the turbine makes 101 kW in place of 252. Frozen at 90°, it is still `starting` after 50 s. docs/promises.md says that a bad sensor stops its turbine.

**Cause:** The rule needs a demand 5° from the reading (src/core/sensors/signal_set.cpp), and laws keep theirs within 1.1°.

**Fix:** A pitch that keeps one value for 5 s, with its demand a degree away, is stuck. Blades that rest within 5° of the end that they are sent to are not.

**Test:** `AFrozenPitchIsFoundAtAStartAndInAFallingTide` and `IncludeBladesThatStopShortOfEitherEnd` in `tests/actuator/bad_readings_test.cpp`.

**Cost:** A pitch drive that needs over 5 s to begin moving latches a stop, unless its `stuck_after_ms` is raised.
