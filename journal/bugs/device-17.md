# DEVICE-17: The rules for stuck sensors stop healthy turbines whose speed sensor is coarse

**State:** open, not reached

**Found by:** a measurement of false stops ([readings-and-stops](../readings-and-stops.md#false-stops)).

**Showed:** Of 36 healthy runs of an hour in virtual time, 13 stopped as "rotor_speed is stuck" with the speed in steps of 0.1 rpm and all other sensors coarse, and 35 with steps of 1 rpm. One did with a noisy flow. That breaks R4.

**Cause:** `add_stuck_rules` in src/core/sensors/signal_set.cpp expects the speed to move whenever power, pitch or flow have, whatever the sensor's resolution.

**Fix:** None yet. To try: scale each cross-check by the sensor's step, without finding fewer frozen speeds ([LISTED-4](listed-4.md)).

**Test:** `tests/open_bugs/device/a_coarse_speed_sensor_is_called_stuck.py`.

**Cost:** none
