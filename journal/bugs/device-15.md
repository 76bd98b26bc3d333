# DEVICE-15: A torque limit in the map gets a healthy sensor blamed

**State:** fixed

**Found by:** an independent test of real turbines, against a mock PLC.

**Showed:** With `max = 7000` for `torque_demand`, the PLC is told 7,000 Nm and reports that. The turbine latches "torque is stuck". docs/turbine-map.md allows `max`.

**Cause:** The sensors' rules see the law's demand (src/core/sensors/instruments.cpp), and the device gets it clamped.

**Fix:** The standard outputs are clamped before the rules see them, as the others are.

**Test:** `Monitor.BlamesNoSensorForALimitInTheMap`.

**Cost:** none
