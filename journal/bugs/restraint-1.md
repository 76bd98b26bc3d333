# RESTRAINT-1: A restraint of a sound rotor exceeds its power limit

**State:** open, tried

**Found by:** the trials of [the reckoned speed](../reckoned-speed.md), and an independent test of real turbines.

**Showed:** In swell, with a lagging flow meter, a turbine briefly gave 648 kW under a limit of 20 kW. In virtual time a sound rotor was restrained for 0.5 s an hour with a distant flow meter, for up to 7 s with a slow power meter and a flow 30% high, and never with an ordinary device. That can break X1.

**Cause:** The fix of [READINGS-6](readings-6.md). Only a loaded generator can bear out a doubted speed, so `SpeedEvidence::restrain` adds load whatever the limit.

**Fix:** The model alone now earns only pitch. Load is added only for what the rotor must have gained since the reading last changed ([reckoned-speed](../reckoned-speed.md)). In 1,400 sound runs on fresh seeds, the energy above the limit fell from 23,000 kJ in 134 runs to 6 kJ in one. What remains needs a speed sensor so slow that a wrong flow meter can claim an overspeed between two of its updates. Without that load, such a turbine trips on real overspeeds.

**Test:** `AFlowMeterThatIsWrong.AddsNoLoadToASoundRotor`, `AFlowMeterThatIsWrong.AddsNoLoadEvenBetweenTheUpdatesOfASlowSpeedSensor` and `EachDevice.IsHardlyRestrainedEvenWhileItsSoundReadingLags`. `AFlowMeterThatIsWrong.DISABLED_AddsNoLoadToASlowSpeedSensorInAnySea` shows the rest, which can also end in a needless stop. Since the fix of [BLADE-5](blade-5.md) only some seas show it.

**Cost:** Under a limit below 5% of rated, a sound rotor whose flow meter reads high is held below its rated speed.
