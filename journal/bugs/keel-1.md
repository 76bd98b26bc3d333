# KEEL-1: With a smoothed power meter, a failed speed sensor runs a curtailed rotor at twice its rated speed

**State:** fixed

**Found by:** an independent test of the recent fixes to real turbines, against a mock PLC.

**Showed:** A turbine had an exact flow meter, and a power meter of its own that smoothed with a time constant of 1 s. turbine-map.md allows 3 s. Under a limit of 50 kW its speed reading fell to half, within half a second. The rotor reached 2.2 to 2.4 rad/s in three runs of three, against a trip speed of 1.505. In one it was still there and `generating` after 15 s. So it was in all six trials with a fall through a filter of 0.1 s, under limits of 0 to 50 kW and with a smoothing of 0.3 to 3 s. That breaks P13 and R3. Without smoothing the turbine stopped, at 1.29 rad/s. 3bddfc9d fails too, so no fix caused it, but those of [READINGS-6](readings-6.md) and [ROTOR-1](rotor-1.md) miss it.

**Cause:** By the code and the PLC's trace: `weigh_generator` in src/core/sensors/speed_evidence.cpp allows for smoothing only while the torque falls. A restraint raises the torque, which counts as steady after `generator_lag`, some 50 ms. The smoothed power has hardly risen by then, so power over torque is far too low, and bears the false reading out. Each restraint ends within 0.1 s. It also raises `fading_work_`, which hides the true speed for the next seconds.

**Fix:** The generator lowers the reckoning only by what a power smoothed over 3 s can prove, also while the load rises, and its verdict against a reading lasts until the rotor is stopped ([reckoned-speed](../reckoned-speed.md)).

**Test:** `ASmoothedPower.HidesNoRunawayUnderALimit`.

**Cost:** A flow meter that reads high is learnt some seconds later in a start.
