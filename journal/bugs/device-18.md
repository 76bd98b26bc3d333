# DEVICE-18: A slow torque or power meter gets a healthy sensor called stuck

**State:** fixed

**Found by:** a measurement of false stops, in virtual time.

**Showed:** With only the torque measured once a second, 27 of 36 healthy runs latched "power is stuck". With only the power so, 2 of 36 latched "rotor_speed is stuck". That breaks R4. See [the runs](../readings-and-stops.md).

**Cause:** A cross-check took the other input's value as this one last moved. A slower input showed that same change only afterwards, which passed for a new one.

**Fix:** The other input's value is taken only once it has had time to catch up. [The comparison of two speeds](../two-speeds.md) has since replaced that rule.

**Test:** `IsNotStoppedWhileItIsHealthy` in `tests/actuator/two_speeds_test.cpp`.

**Cost:** none
