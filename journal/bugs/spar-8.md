# SPAR-8: Under a library with a pitch for each blade, a failed speed sensor runs the rotor far past its trip speed

**State:** fixed

**Found by:** an independent test of real turbines, against a mock PLC.

**Showed:** A site declared `pitch_demand_1` and `pitch_demand_2`, and its PLC followed those. The turbine ran the example library, in 2.6 m/s and under a limit of 0 kW. Its flow meter was exact, and its power had a meter of its own. The speed reading drifted to 60% of the truth in 20 s. The rotor reached 2.00 rad/s, against a trip speed of 1.505, and stayed `generating`, in three runs of three. The collective demand was then 90°, and the blades' 7°. That breaks P13, and D5's 5° between a blade and the collective pitch. Under the shipped law, or with a PLC that follows the collective demand, the rotor stays at 1.33 rad/s. In one run each, a frozen speed took the rotor to 1.40 to 1.46 rad/s and not 1.23 to 1.26, and once `pitch is stuck` named a sound sensor. A sound turbine whose flow meter read 25% high got demands that were 75° apart. None of these is among the cases of [READINGS-6](readings-6.md) or [BLADE-4](blade-4.md), where pitch holds the rotor.

**Cause:** `DeviceControl::advance` in src/core/actuator/device_control.cpp applies a restraint's `least_pitch_deg` to `pitch_deg` only. `Instruments::advance` gives a blade that pitch only if the law wrote none, and `LibraryLaw::step` always writes each blade. So no restraint or test by pitch reaches the blades.

**Fix:** `Instruments::restrained` turns each blade that has a demand of its own as far as it turns the collective pitch, so their differences stay. The first case now reaches 1.33 rad/s. That it goes on generating is [BLADE-4](blade-4.md). The restraint is from this round, and had never reached those blades. [The comparison of two speeds](../two-speeds.md) has since replaced that rule.

**Test:** `BladesWithDemandsOfTheirOwn.AreLeftToTheDeviceOnceTheSpeedsDisagree`.

**Cost:** none
