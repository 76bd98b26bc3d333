# DRAWS-4: A turbine trips 5 s after its speed reading has come right

**State:** fixed

**Found by:** a campaign of fresh seeds, in seed 4012715.

**Showed:** A speed read too high for 200 ms, with one sample out of range near the end, and was right from then on. The turbine tripped for overspeed, and was restarted. 5 s later it tripped again, as `bad_sensor`, with a speed that had "jumped". The checker reports P4. The trip is needless, and errs towards a stop.

**Cause:** By reading: `weigh_reading` in src/core/sensors/reckoned_speed.cpp takes a fall for a reading that is coming right only if the reading before the last was as low. The wild sample takes that one's place. The fall then counts as a drop, which the generator may not disprove, and after `longest_drop` that is a verdict.

**Fix:** The turbine's side compares two speeds, and no longer reckons one or restrains the rotor ([two-speeds](../two-speeds.md)). No verdict on a fall is kept, so none can come 5 s late.

**Test:** `ASpeedThatReadTooHigh.IsNotBlamedForAWildValueJustAfterItCameRight` plays the scenario that remained open.

**Cost:** none
