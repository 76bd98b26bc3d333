# ROTOR-6: A slow power meter and a flow meter that reads high get a sound speed sensor called stuck

**State:** fixed

**Found by:** an independent test of the recent fixes to real turbines.

**Showed:** Healthy turbines had a power meter that is read once a second, as their maps said, and a flow meter that showed 30% more than reached the rotor. Within 48 s of a plain start, some latched as `rotor_speed is stuck`. That breaks R4, and turbine-map.md's "If the reading was right, the restraint ends". Three of eight latched in both runs. It depends on the turbulence: with one seed for all and 35 s, it was none of eight, and one. A flow 25% high has shown it too. None latched with an exact flow meter, or in the build before d2520816, so that fix caused it.

**Cause:** By the code: `weigh_generator` in src/core/sensors/speed_evidence.cpp lowers the reckoning only at a torque that is steady over the meter's lag. But `restrain` turns the blades towards feather, so the true rotor slows and the torque keeps changing. `SpeedEvidence::observe` then takes the long restraint for proof against the reading.

**Fix:** A long restraint counts against the reading only while the generator shows a higher speed. Under a changing load, the generator still limits the reckoning.

**Test:** `ASlowPowerMeter.GetsNoSpeedBlamedForAFlowThatReadsHigh`.

**Cost:** Such a turbine is still restrained for up to 7 s an hour.
