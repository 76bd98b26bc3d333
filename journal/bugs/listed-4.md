# LISTED-4: A turbine runs on a frozen speed sensor

**State:** fixed

**Found by:** a reading of the journal, and then a trace on real processes.

**Showed:** Curtailed to 0 in a calm, rising tide, 5 of 6 rotors ran on at 1.33 rad/s, shown as 1.20.

**Cause:** A healthy sensor may keep one value for minutes, so only other signals can show that it is frozen. In calm water none moved far enough.

**Fix:** A rotor that is reckoned to be too fast is restrained, and a reading that keeps one value for 30 s is tested: the blades turn slowly until it moves, or is found stuck ([reckoned-speed](../reckoned-speed.md)).

**Test:** `AFrozenSpeed.IsFoundInAMinuteThoughItStaysRight` and `StartsNoRunawayIfItsSpeedFreezes` in `tests/actuator/reckoned_speed_test.cpp`, and `AFrozenSpeedIsFoundBeforeAGustOverspeedsAnUnloadedRotor` in `tests/actuator/bad_readings_test.cpp`.

**Cost:** In calm water a sound rotor is slowed by one step of its sensor now and then. A sensor in whole rpm waits over four minutes for its test, since that costs it more power.
