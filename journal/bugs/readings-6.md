# READINGS-6: A speed that fails to just above rest lets the rotor run away

**State:** open, tried

**Found by:** an independent test of the fixes to sensors, locks and drivers, against a mock PLC.

**Showed:** With `update_ms = 200`, a reading fell from 1.08 to 0.12 rad/s. The rotor reached 1.84 rad/s, and was never stopped.

**Cause:** No fix of this round caused it. Every rule judged the reading, and a slow sensor's fall takes three updates to disprove. Meanwhile the law dropped the load.

**Fix:** The turbine's side reckons the speed from the generator and the water, learns the flow meter's error, and holds the reckoned speed down with pitch ([reckoned-speed](../reckoned-speed.md)). On fresh seeds and unlike rotors, 58 of 7,200 failures reach the trip speed, where 409 did before the error was learnt. On the seed that was studied, most such sensors failed in the first start, or beside a meter in other eddies. If the device computes the power from the speed, 169 of 1,200 do. The ceiling is now 95% of rated until the error has been learnt, and the meter's lag is learnt too ([reckoned-speed](../reckoned-speed.md#the-meters-lag-and-a-first-ceiling)). In a harder sweep, with swell, that took 244 overspeeds of 11,000 down to 120, and left 152 of 1,000 with a computed power. Most of the 120 are beside a flow meter that lags or is in other eddies, and some are beside a power that is smoothed over 3 s. No further fix is known that does not starve sound turbines.

No rule can end that last kind. A sensor that drifts slowly to three quarters, with a power computed from it, gives the very inputs of a sound turbine whose flow meter drifts high or whose blades foul, which by R4 must run on. Only a second sensor tells them apart, which is the overspeed switch that docs/turbine-interface.md demands.

**Test:** `ASlowSpeedSensorThatFailsALittleLowStartsNoRunaway` in `tests/actuator/bad_readings_test.cpp`, and `tests/actuator/reckoned_speed_test.cpp`. `APowerThatIsComputedFromTheSpeed.DISABLED_LetsNoSlowDriftStartARunaway` shows the rest.

**Cost:** In those trials a sound turbine gave 0.6% less energy, and nothing less with an exact flow meter. The first ceiling takes 0.25% more of the first six minutes' energy with a meter that reads high, and such a rotor turns slower until it has first had a load. A map whose speed is 12.5% of rated below power over torque latches a stop.
