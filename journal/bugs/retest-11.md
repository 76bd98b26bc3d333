# RETEST-11: One high reading of a slow speed sensor latches its turbine

**State:** fixed

**Found by:** an independent test of the fixes to readings and the export limit, against a mock PLC.

**Showed:** With `update_ms = 100`, one reading of 1.40 rad/s at a true 0.85 latched "rotor_speed is jumping". By R3 and docs/turbine-map.md an input must be bad for three updates. One that is as much too low stops nothing.

**Cause:** This round's fix of [READINGS-6](readings-6.md) caused it: 3bddfc9d goes on. src/core/sensors/sensor_monitor.cpp now allows a smaller fall than rise. So the spike becomes the last good value, and every true reading after it is a jump.

**Fix:** A fall is measured from the lower of the last two good values. [The comparison of two speeds](../two-speeds.md) has since replaced that rule.

**Test:** `OrdinaryReadings.IncludeOneHighValueOfASlowSpeedSensor`.

**Cost:** none
