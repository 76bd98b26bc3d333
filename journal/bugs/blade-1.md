# BLADE-1: A flow meter that recovers from reading low leaves a sound turbine starved or stopped

**State:** fixed

**Found by:** an independent test of the recent fixes to real turbines, against a mock PLC.

**Showed:** A flow meter read 30% low for 85 s, as under weed, and came right within 6 s. The turbine fell from 498 to 247 kW, and was still there two minutes later, `generating` and with every sensor sound. After 35% it gave 183 kW. After 45%, with a sudden return, it latched `bad_sensor` in three runs of three. After 50% it latched as `rotor_speed is stuck`, and a restart ended in the same stop. A meter that had read 25% low beside a limit of 0 kW left 200 to 275 kW once the limit was lifted. That breaks X2 and R4. 8b8857f3 keeps its full power in each of these that it was given, so the fix of [READINGS-6](readings-6.md) and [KEEL-2](keel-2.md) caused it.

**Cause:** By the code: `ReckonedSpeed::guard_calibration` in src/core/sensors/reckoned_speed.cpp moves `least_plausible_scale_` to 78% of the learnt scale. Once the true scale is below that, `highest_possible_rad_s` disbelieves the generator, so the scale cannot fall. The model then stays far above the reading, so `least_plausible_scale_` cannot fall either. Only a stop in slack water, or a restart of the service, clears it.

**Fix:** The turbine's side compares two speeds, and no longer reckons one or restrains the rotor ([two-speeds](../two-speeds.md)). The flow meter has no say in whether a speed is believed.

**Test:** `AFlowMeterThatComesRight.NeitherStarvesNorStopsTheTurbine` and `AFlowMeterThatComesRight.StopsNoUnloadedTurbineThoughItReadHalf`.

**Cost:** Every real turbine needs a second speed, an overspeed switch and a proof test.
