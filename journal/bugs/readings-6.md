# READINGS-6: A speed that fails to just above rest lets the rotor run away

**State:** open, tried

**Found by:** an independent test of the fixes to sensors, locks and drivers, against a mock PLC.

**Showed:** With `update_ms = 200`, a reading fell from 1.08 to 0.12 rad/s. The rotor reached 1.84 rad/s, and was never stopped.

**Cause:** No fix of this round caused it. Every rule judged the reading, and a slow sensor's fall takes three updates to disprove. Meanwhile the law dropped the load.

**Fix:** The turbine's side reckons the speed from the generator and the water, and restrains the rotor while the reading is far below that. With 13 kinds of slow, coarse or noisy device, none of 12,480 failures now reaches the trip speed. But the reckoning needs the flow. If that is 20% off, or the blades are so unlike the reference, up to 3% of failures still do, and reach 1.7 rad/s. With 40% and a slow power meter they reach 1.9. And if the device computes the power from the speed, nothing disproves a reading that drifts down slowly. See [reckoned-speed](../reckoned-speed.md).

**Test:** `ASlowSpeedSensorThatFailsALittleLowStartsNoRunaway` in `tests/actuator/bad_readings_test.cpp`, and `tests/actuator/reckoned_speed_test.cpp`. `AFlowMeterThatReadsAFifthLow.DISABLED_LetsNoFailedSpeedStartARunaway` shows the rest.

**Cost:** A sound turbine may be restrained, and so exceed its power limit: for about 0.5 s an hour with a flow meter far from the rotor. A map whose speed is 12.5% of rated below power over torque now latches a stop.
