# BLADE-4: Under a low power limit, a speed that reads 30% low no longer stops the turbine

**State:** fixed

**Found by:** an independent test of the recent fixes to real turbines, against a mock PLC.

**Showed:** A turbine with exact sensors ran under a limit of 20 kW. Its speed reading fell to 70% of the truth in 0.3 s. After 30 s it was still `generating`, at 1.31 rad/s against a rated 1.204, in three runs of three. So it was at 0 kW. The rotor stays below the trip speed, but no stop names the sensor. That breaks R3, and turbine-map.md's rule that a speed 12.5% of rated below the generator's is bad. Under 100 kW it stops. 8b8857f3 stops it under 20 and 0 kW too, so the fix of [RESTRAINT-1](restraint-1.md) caused it.

**Cause:** By the code: `generator_rad_s` in src/core/sensors/reckoned_speed.cpp gives nothing under 5% of the rated torque, and the model no longer earns load. The fall is too slow for `has_dropped_`, and not deep enough for `far_below_share` in `SpeedEvidence::watch_level`. A scaled reading moves, so it passes each test.

**Fix:** The turbine's side compares two speeds, and no longer reckons one or restrains the rotor ([two-speeds](../two-speeds.md)). A comparison needs no load.

**Test:** `ASpeedThatFallsThroughAFilter.StopsACurtailedTurbine` and `ASpeedThatFallsThroughAFilter.StopsACurtailedTurbineThoughItTakesSeconds`.

**Cost:** Every real turbine needs a second speed, an overspeed switch and a proof test.
