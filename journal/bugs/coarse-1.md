# COARSE-1: A sound turbine whose speed comes in whole rpm can be stopped as stuck

**State:** fixed

**Found by:** the trials of [the reckoned speed](../reckoned-speed.md) on unlike rotors, in virtual time.

**Showed:** Of 1,400 sound runs, eight latched as `rotor_speed is stuck`. All had such a sensor, and most a heavy rotor. That breaks R4. Seven of them also stopped before the flow meter's error was learnt.

**Cause:** `has_water_changed` in src/core/sensors/speed_evidence.cpp asks where the rotor would settle. A heavy or stalled one takes longer than the rule's second to cross a step of 1 rpm.

**Fix:** For a sensor with steps over 2% of rated, that evidence only starts the test by pitch. None of those runs stops now, and as many failed sensors are found. A later sweep stopped one more such rotor, which took over a second to answer an added load. So that too only starts the test. Blades that stall get any sensor blamed, which is [STALL-1](stall-1.md). [The comparison of two speeds](../two-speeds.md) has since replaced that rule.

**Test:** `ACoarseSpeed.StopsNoHeavyRotorThatIsSlowToCrossAStep` and `ACoarseSpeed.StopsNoHeavyRotorThatIsSlowToAnswerALoad`.

**Cost:** A coarse sensor that has frozen is found up to 15 s later.
