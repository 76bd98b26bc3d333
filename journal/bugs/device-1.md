# DEVICE-1: A broken speed wire passed for good, and a lock braked the rotor at speed

**State:** open, tried

**Found by:** an independent test of real turbines against a mock PLC.

**Showed:** With 15 ms replies or `update_ms = 200`, a reading that fell from 0.98 rad/s to 0 stopped nothing. The rotor held 1.70 rad/s, and a lock set the brake there.

**Cause:** A jump was allowed the old value's whole age. With slow updates any fall is possible, and nothing else doubted a zero.

**Fix:** A jump counts from one measurement to the next. Rest is bad with the brake off, the blades at work and a strong flow. Before the blades are feathered, a rest that came suddenly, or that the generator contradicts, leaves the stop to the device. See [readings-and-stops](../readings-and-stops.md). That mends a fall to zero. A slow sensor that fails to another value can still let the rotor overspeed: [READINGS-6](readings-6.md).

**Test:** `ABrokenSpeedWireStopsATurbineWithASlowDevice`, `AJumpCountsFromOneMeasurementToTheNext`, `AWireThatBreaksDuringAStopBrakesNoTurningRotor` and `NoiseOnABrokenWireDoesNotHideIt` in `tests/actuator/bad_readings_test.cpp`. `BadReadings.DISABLED_ASlowSpeedSensorThatFailsALittleLowStartsNoRunaway` shows the rest.

**Cost:** A rotor that does not start in a strong flow latches a stop. With a slow speed or power sensor, the device may have to finish a stop by itself.
