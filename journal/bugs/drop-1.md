# DROP-1: A sound speed that is measured every 500 ms can be blamed for jumping

**State:** fixed

**Found by:** the trials of [the reckoned speed](../reckoned-speed.md#the-meters-lag-and-a-first-ceiling), in virtual time only.

**Showed:** Beside such a sensor the law swings the rotor. Two of about 200 sound runs with one latched `rotor_speed is jumping`. That breaks R4.

**Cause:** `ReckonedSpeed::weigh_reading` takes the fall of one swing for a failure, and stops carrying the speed on from new readings. If the model is too fast just then, the reading stays below the carried speed for 5 s. That rule came with the fix of [READINGS-6](readings-6.md).

**Fix:** Such a sensor is refused, and the rule that blamed it is gone ([two-speeds](../two-speeds.md)).

**Test:** `TurbineMap.StatesEachFigureOfTheContractAndIsRefusedOneStepBeyondIt`, and `ASlowSpeedSensor.IsNotBlamedInSwellBesideAFlowMeterThatLags` at the slowest update that is allowed.

**Cost:** A device whose loop takes over 130 ms is refused, though some such ran well enough.
