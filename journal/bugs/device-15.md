# DEVICE-15: A torque limit in the map gets a healthy sensor blamed

**State:** open, not reached

**Found by:** an independent test of real turbines, against a mock PLC.

**Showed:** With `max = 7000` for `torque_demand`, the PLC is told 7,000 Nm and reports that. The turbine latches "torque is stuck". docs/turbine-map.md allows `max`.

**Cause:** The sensors' rules see the law's demand (src/core/sensors/instruments.cpp), and the device gets it clamped.

**Fix:** None yet. To try: clamp the standard outputs in `Instruments`, as the others are.

**Test:** `tests/open_bugs/device/torque_limit_in_the_map_blames_a_healthy_sensor.py`.

**Cost:** none
