# LISTED-4: A turbine runs on a frozen speed sensor

**State:** fixed

**Found by:** a reading of the journal, and then a trace on real processes.

**Showed:** Curtailed to 0 in a calm, rising tide, 5 of 6 rotors ran on at 1.33 rad/s, shown as 1.20.

**Cause:** A healthy sensor may keep one value for minutes, so only other signals can show that it is frozen. In calm water none moved far enough.

**Fix:** A rotor that is reckoned to be too fast is restrained, and a reading that keeps one value for 30 s is tested: the blades turn slowly until it moves, or is found stuck ([reckoned-speed](../reckoned-speed.md)). A sensor in whole rpm waited over four minutes for that test, and now waits 30 s too. [The comparison of two speeds](../two-speeds.md) has since replaced that rule.

**Test:** `AFrozenSpeed.IsNeverWrongForLongAndIsFoundOnceTheRotorLeavesIt` and `StartsNoRunawayIfItsSpeedFreezes` in `tests/actuator/two_speeds_test.cpp`, and `AFrozenSpeedIsFoundBeforeAGustOverspeedsAnUnloadedRotor` in `tests/actuator/bad_readings_test.cpp`.

**Cost:** In calm water a sound rotor is slowed by one step of its sensor now and then. In whole rpm that costs about 0.1% of the energy, and 5% in the worst of 1,000 runs.
