# RESTRAINT-1: A restraint of a sound rotor exceeds its power limit

**State:** open, tried

**Found by:** the trials of [the reckoned speed](../reckoned-speed.md), and an independent test of real turbines.

**Showed:** In swell, with a lagging flow meter, a turbine briefly gave 648 kW under a limit of 20 kW. In virtual time a sound rotor was restrained for 0.5 s an hour with a distant flow meter, for up to 7 s with a slow power meter and a flow 30% high, and never with an ordinary device. That can break X1.

**Cause:** The fix of [READINGS-6](readings-6.md). Only a loaded generator can bear out a doubted speed, so `SpeedEvidence::restrain` adds load whatever the limit.

**Fix:** The fixes of [ROTOR-1](rotor-1.md) and [ROTOR-6](rotor-6.md) made it rarer. The restraint stays, since without it 2,589 of 13,440 failures overspeeded the rotor.

**Test:** `EachDevice.DISABLED_IsHardlyRestrainedEvenWhileItsSoundReadingLags`: with a sensor that measures twice a second it is restrained for 3.09 s, and may be for 2.

**Cost:** none
