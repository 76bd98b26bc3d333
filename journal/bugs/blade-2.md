# BLADE-2: Blades that need more pitch than the model's cost a sound turbine up to a third of its power

**State:** fixed

**Found by:** an independent test of the recent fixes to real turbines, against a mock PLC.

**Showed:** A turbine had exact sensors and a steady 2.4 m/s. Its blades needed 10° of pitch at full power, where the reference rotor's need 6°. Under an export limit of 445 kW the 10 s mean was 338 to 411 kW in three runs of three, and the power swung by 170 kW about every 7 s. That breaks X2. With no limit and 2% of turbulence it gave 330 to 350 of 498 kW for all of two minutes. In still water it sometimes settled after half a minute. 8b8857f3 holds 443 and 498 kW, so the fix of [READINGS-6](readings-6.md) and [RESTRAINT-1](restraint-1.md) caused it.

**Cause:** By the code and a replay of the PLC's trace: the start teaches a flow scale of 1.36 at high pitch, so the model is too fast at working pitch, and the rotor is restrained. There the law's torque is steep, so a sound reading moves by less than 2%. After 3 s `SpeedEvidence::test_reading` in src/core/sensors/speed_evidence.cpp therefore pitches on, which sheds a third of the power and teaches a higher scale again. When the load returns, `ReckonedSpeed::highest_possible_rad_s` allows for a smoothed meter, and needs over 3 s to bear the reading out. By then the next test has begun.

**Fix:** The turbine's side compares two speeds, and no longer reckons one or restrains the rotor ([two-speeds](../two-speeds.md)). No model of the blades is left to differ from them.

**Test:** `BladesThatNeedMorePitch.CostASoundTurbineNoPower` and `BladesThatNeedMorePitch.CostNoPowerNearTheRatedFlowBesideASlowPowerMeter`.

**Cost:** Every real turbine needs a second speed, an overspeed switch and a proof test.
