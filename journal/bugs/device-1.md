# DEVICE-1: A broken speed wire passed for good, and a lock braked the rotor at speed

**State:** fixed

**Found by:** an independent test of real turbines against a mock PLC.

**Showed:** With 15 ms replies or `update_ms = 200`, a reading that fell from 0.98 rad/s to 0 stopped nothing. The rotor held 1.70 rad/s, and a lock set the brake there.

**Cause:** A jump was allowed the old value's whole age. With slow updates any fall is possible, and nothing else doubted a zero.

**Fix:** A jump counts from one measurement to the next. A reading far below the generator's speed is bad at once, and one that stays at rest in a strong flow after 1.3 s. Meanwhile the rotor is restrained ([reckoned-speed](../reckoned-speed.md)). Before the blades are feathered, a rest that came suddenly, or that the generator contradicts, leaves the stop to the device. [READINGS-6](readings-6.md) has what remains of smaller errors. [The comparison of two speeds](../two-speeds.md) has since replaced that rule.

**Test:** `ABrokenSpeedWireStopsATurbineWithASlowDevice`, `AWireThatBreaksDuringAStopBrakesNoTurningRotor` and `ASlowSpeedSensorThatFailsALittleLowStartsNoRunaway` in `tests/actuator/bad_readings_test.cpp`, and `tests/actuator/two_speeds_test.cpp`.

**Cost:** A rotor that does not start in a strong flow latches a stop. With a slow speed or power sensor, the device may have to finish a stop by itself.
