# DROP-1: A sound speed that is measured every 500 ms can be blamed for jumping

**State:** open, tried

**Found by:** the trials of [the reckoned speed](../reckoned-speed.md#the-meters-lag-and-a-first-ceiling), in virtual time only.

**Showed:** Beside such a sensor the law swings the rotor. Two of about 200 sound runs with one latched `rotor_speed is jumping`. That breaks R4.

**Cause:** `ReckonedSpeed::weigh_reading` takes the fall of one swing for a failure, and stops carrying the speed on from new readings. If the model is too fast just then, the reading stays below the carried speed for 5 s. That rule came with the fix of [READINGS-6](readings-6.md).

**Fix:** The fix of [SPAR-1](spar-1.md) ended most of the swings: 2 of 900 sound runs with a slow sensor now stop, and not 9. Both had a flow meter that lags, in swell. Before that, to forget the fall once the reading rises by 6% of rated in one update ended one of those two stops. It added no overspeed in 6,000 failures, but three more were never found, and it was not tried on a wire that bounces, so it is not in. This is a safe stop.

**Test:** `ASlowSpeedSensor.IsNotBlamedForTheSwingsOfALightRotor`. `ASlowSpeedSensor.DISABLED_IsNotBlamedInSwellBesideAFlowMeterThatLags` shows the rest.

**Cost:** none
