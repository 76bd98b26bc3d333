# LISTED-4: A turbine runs on a frozen speed sensor

**State:** open, tried

**Found by:** a reading of the journal, and then a trace on real processes.

**Showed:** Curtailed to 0 in a calm, rising tide, 5 of 6 rotors ran on at 1.33 rad/s, shown as 1.20.

**Cause:** A healthy sensor may keep one value for minutes, so only other signals can show that it is frozen. In calm water none moved far enough.

**Fix:** A rotor that is reckoned to be too fast gets load, and a reading that ignores that is stuck ([reckoned-speed](../reckoned-speed.md)). So no gust overspeeds it any more, except as in [READINGS-6](readings-6.md). In calm water a frozen reading still goes unnoticed for as long as it is nearly right.

**Test:** None yet. A frozen reading that stays right cannot be told from a sound one without a test signal, which has not been tried. The rest is guarded by `AFrozenSpeedIsFoundBeforeAGustOverspeedsAnUnloadedRotor` in `tests/actuator/bad_readings_test.cpp`, and `StartsNoRunawayIfItsSpeedFreezes` in `tests/actuator/reckoned_speed_test.cpp`.

**Cost:** As for [READINGS-6](readings-6.md).
