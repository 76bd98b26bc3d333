# ROTOR-2: A speed reading that halves, with a power computed from it, runs the rotor at twice its rated speed

**State:** fixed

**Found by:** an independent test of the recent fixes to real turbines.

**Showed:** A PLC measured the speed every 100 ms, and computed the power from speed and torque, which the manual does not forbid. At full power its one encoder began to give half of its pulses. The rotor reached 2.43 rad/s, against a trip speed of 1.505, and 15 s later it was still there and `generating`. That breaks P13 and R3. It showed in all three runs. With a meter of its own the turbine stopped, at 1.21 rad/s at most. The build before d2520816 stopped it as `rotor_speed is jumping` at 1.20 rad/s, so that fix caused it. A fall to three quarters passes in both builds, and gives 1.64 rad/s.

**Cause:** `SensorMonitor::measure` in src/core/sensors/sensor_monitor.cpp no longer refuses a fall that the load cannot explain. `weigh_generator` in src/core/sensors/speed_evidence.cpp lets power over torque talk the model down by any amount, even just after such a fall, and so takes the failed encoder for its own witness.

**Fix:** The rule for a fall that the load cannot explain is back. And after any sudden drop of the reading, the generator may not bear it out. That covers the fall to three quarters too. [READINGS-6](readings-6.md) has a slow drift.

**Test:** `APowerThatIsComputedFromTheSpeed.ExcusesNoFallOfIt`.

**Cost:** none
