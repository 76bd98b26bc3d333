# DRAWS-4: A turbine trips 5 s after its speed reading has come right

**State:** open, tried

**Found by:** a campaign of fresh seeds, in seed 4012715.

**Showed:** A speed read too high for 200 ms, with one sample out of range near the end, and was right from then on. The turbine tripped for overspeed, and was restarted. 5 s later it tripped again, as `bad_sensor`, with a speed that had "jumped". The checker reports P4. The trip is needless, and errs towards a stop.

**Cause:** By reading: `weigh_reading` in src/core/sensors/reckoned_speed.cpp takes a fall for a reading that is coming right only if the reading before the last was as low. The wild sample takes that one's place. The fall then counts as a drop, which the generator may not disprove, and after `longest_drop` that is a verdict.

**Fix:** A fall is no drop if it is from an overspeed that was far above the model, and ends no lower than the model. In 12,000 failures of the speed, as many overspeed and are found as before. The rule that it mends is from this round.

What remains: if the wild sample comes just after the 200 ms, and not within them, the turbine still trips. So the seed that found it still fails.

**Test:** `tests/open_bugs/scenarios/speed-comes-right-before-a-glitch.toml` shows the remainder. The fixed part has `ASpeedThatReadTooHigh.IsNotBlamedForComingRightAfterOneWildValue`.

**Cost:** none
