# RESTRAINT-1: A restraint of a sound rotor exceeds its power limit

**State:** fixed

**Found by:** the trials of [the reckoned speed](../reckoned-speed.md), and an independent test of real turbines.

**Showed:** In swell, with a lagging flow meter, a turbine briefly gave 648 kW under a limit of 20 kW. In virtual time a sound rotor was restrained for 0.5 s an hour with a distant flow meter, for up to 7 s with a slow power meter and a flow 30% high, and never with an ordinary device. That can break X1.

**Cause:** The fix of [READINGS-6](readings-6.md). Only a loaded generator can bear out a doubted speed, so `SpeedEvidence::restrain` adds load whatever the limit.

**Fix:** The turbine's side compares two speeds, and no longer reckons one or restrains the rotor ([two-speeds](../two-speeds.md)). It never adds to the torque that the actuator demands.

**Test:** `AFlowMeterThatIsWrong.AddsNoLoadToASoundRotor` and `AFlowMeterThatIsWrong.AddsNoLoadToASlowSpeedSensorInAnySea`.

**Cost:** Every real turbine needs a second speed, an overspeed switch and a proof test.
