# KEEL-2: After a stop for a halved speed reading, a restart runs the rotor at twice its rated speed

**State:** fixed

**Found by:** an independent test of the recent fixes to real turbines, against a mock PLC.

**Showed:** As in [ROTOR-2](rotor-2.md), a PLC computed the power from speed and torque, and its encoder began to give half of its pulses. The turbine stopped as `rotor_speed is jumping`. After `tidal restart` with the encoder unmended, it ran at 2.41 rad/s and 998 kW, and stayed `generating`. The trip speed is 1.505, and the flow meter was exact. By R3 and signals.md, "while the problem lasts, a restart only begins another stop". It also breaks P13. It showed in three runs of three. With a meter of its own the turbine stopped again, at 1.18 rad/s. In one trial the first failure passed too, because the PLC filtered the speed with a time constant of 0.1 s. 3bddfc9d does the same, so no fix caused it, but that of ROTOR-2 misses it.

**Cause:** `weigh_generator` in src/core/sensors/speed_evidence.cpp lets power over torque talk the model down by any amount, unless `has_dropped_`. `weigh_reading` sets that only for a fall of 12.5% of rated in one sample, and `start_from_the_reading` clears it under the brake. Nothing remembers that the power fell with the reading.

**Fix:** The generator is not believed if it asks for far less flow than the meter shows, or than it showed before the reading fell. That is kept through a stop. A reading that stays far below the reckoning stops the turbine ([reckoned-speed](../reckoned-speed.md)). [READINGS-6](readings-6.md) has the smaller and slower errors.

**Test:** `APowerThatIsComputedFromTheSpeed.LetsNoRestartRunAwayWithHalfOfThePulses`.

**Cost:** A flow meter that reads over 65% high can stop a sound turbine.
