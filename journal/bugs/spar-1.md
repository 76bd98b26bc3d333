# SPAR-1: With a slow speed sensor, a sound turbine swings to twice its limit for as long as it runs

**State:** fixed

**Found by:** an independent test of real turbines, against a mock PLC.

**Showed:** A reference rotor ran in 2.4 m/s with 2% of turbulence and exact sensors. Its speed was measured every 300 ms, and its map said so. Under an export limit of 300 kW, from 32 to 52 s after the order, the power swung from about 260 to 580 or 620 kW, and the 10 s mean reached 305 to 309 kW, in three runs of three. That breaks X1, and signals.md's "slow updates are good data". Under a power limit of 300 kW the 10 s mean was 315 to 322 kW. In one run each, a speed every 200 ms gave peaks of 370 kW and a mean of up to 305, and one every 500 ms gave 640 kW and up to 355. With no limit the peaks were 600 to 700 kW, against a rated 500. With a speed every 20 ms it holds 298 to 299 kW. The map and `tidal-turbine check` pass it. [RESTRAINT-1](restraint-1.md) admits only a moment's excess, beside a wrong flow meter.

**Cause:** By the code, and not traced: `next_torque_nm` in src/core/control/pitch_and_brake_law.cpp goes from no torque to rated within 0.1 rad/s, and adds `guarding_nm` whatever the ceiling. Neither it nor `pitch_change_deg` allows for the age of the speed, so with that delay the loop swings steadily, and each swing passes the guarded speed.

**Fix:** A map must state its speed's update, filter and step. One whose loop takes over 130 ms, or whose step is over 1% of rated, is refused ([two-speeds](../two-speeds.md)). The estimate between readings is gone.

**Test:** `TurbineMap.StatesEachFigureOfTheContractAndIsRefusedOneStepBeyondIt`, `TheLoopsContract.HoldsAPowerLimitInEveryCorner` and `ASlowSpeedSensor.SwingsNoTurbineAboveItsLimit`.

**Cost:** A device whose loop takes over 130 ms is refused, though some such ran well enough.
