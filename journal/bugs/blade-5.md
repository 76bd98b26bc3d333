# BLADE-5: A frozen speed overspeeds a rotor with unlike blades when it is curtailed

**State:** fixed

**Found by:** an independent test of the recent fixes to real turbines, against a mock PLC.

**Showed:** A turbine had exact sensors and a steady 2.7 m/s. Its blades needed 19° of pitch at full power, where the reference rotor's need 12°. After 15 s of full power its speed reading froze, and it was limited to 0 kW. The rotor reached 1.53 to 1.56 rad/s in three runs of three before it stopped, against a trip speed of 1.505. That breaks P13, and is none of the cases that turbine-map.md admits. In 2.9 m/s one run of three passed the trip speed. 8b8857f3 reaches 1.45 to 1.495 in 2.7 m/s, so the fix of [RESTRAINT-1](restraint-1.md) made it worse. It is a case of what remains of [READINGS-6](readings-6.md).

**Cause:** By the code: `SpeedEvidence::needed_pitch_pace` in src/core/sensors/speed_evidence.cpp holds the model at 110% of rated, by a flow scale that was learnt at a lower pitch. Such blades shed less than the model's, so the true rotor is faster. The carried speed stays below the point at which `needed_load_nm` adds load, so the generator never shows that.

**Fix:** The model no longer judges how much pitch is enough. The blades turn at their full rate until the reading moves, if a fine reading stands still while the carried speed leaves it, or if the load goes while a reading is in doubt ([reckoned-speed](../reckoned-speed.md#the-generator-overrules-the-model)). That left a speed in whole rpm, for which the law turned the blades back once the load had gone. Now a coarse reading in doubt is tested at once if there is no load, or if load has been added ([reckoned-speed](../reckoned-speed.md#the-meters-lag-and-a-first-ceiling)). None of 256 such curtailments overspeeds, where 11 did. Other failures, in other waters, remain under [READINGS-6](readings-6.md). [The comparison of two speeds](../two-speeds.md) has since replaced that rule.

**Test:** `BladesThatNeedMorePitch.LetNoFrozenSpeedStartARunawayUnderANewLimit`, `BladesThatNeedMorePitch.LetNoSpeedThatOnlyJittersStartARunawayUnderANewLimit` and `BladesThatNeedMorePitch.LetNoCoarseFrozenSpeedStartARunaway`.

**Cost:** A sound rotor in doubt gets a short pulse of pitch as its load falls. Pitch travels up to 7% further.
