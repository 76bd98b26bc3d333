# DEVICE-17: The rules for stuck sensors stop healthy turbines whose speed sensor is coarse

**State:** fixed

**Found by:** a measurement of false stops ([readings-and-stops](../readings-and-stops.md#false-stops)).

**Showed:** Of 36 healthy runs of an hour in virtual time, 13 stopped as "rotor_speed is stuck" with the speed in steps of 0.1 rpm and all other sensors coarse, and 35 with steps of 1 rpm. One did with a noisy flow. That breaks R4.

**Cause:** The rules expected the speed to move whenever power, pitch or flow had, whatever the sensor's resolution, and even if flow and pitch made up for each other.

**Fix:** The speed must move only once the others imply a change of 5% of rated plus two of its steps. The power need not move if the speed has made up for the torque. See [reckoned-speed](../reckoned-speed.md). [The comparison of two speeds](../two-speeds.md) has since replaced that rule.

**Test:** `IsNotStoppedWhileItIsHealthy` in `tests/actuator/two_speeds_test.cpp`.

**Cost:** A frozen speed that is still nearly right is found later.
