# ROTOR-1: With a smoothed power reading, a turbine stays far above a lowered limit at peak torque, or latches

**State:** fixed

**Found by:** an independent test of the recent fixes to real turbines.

**Showed:** A healthy turbine's meter smoothed the power with a time constant of 0.7 s. The export limit fell from full power to 50 kW. From 32 to 42 s later the true mean was 343 kW, with peaks of 670 kW and 130% of the rated torque. That breaks X1, and the manual allows only a brief excess. It showed so in two runs of four. In the other two the turbine latched as `rotor_speed is stuck`, which breaks R4. A turbine's own power limit fails alike, with time constants from 0.2 to 2 s. Declaring a longer `update_ms` (200 for 1 s, 1000 for 2 s) did not help. Without smoothing the mean was 49 kW, as it was in the build before d2520816, so that fix caused it.

**Cause:** By the code: `weigh_generator` in src/core/sensors/speed_evidence.cpp takes power over torque for a least speed. While the torque falls, a lagging power makes that far too high. `restrain` then steps to peak torque, which raises the power again. When the restraint ends, the torque steps down, and the same happens anew.

**Fix:** The power is compared with a torque times speed that fades no faster than with a time constant of 3 s. [The comparison of two speeds](../two-speeds.md) has since replaced that rule.

**Test:** `ASmoothedPower.StopsNoHealthyTurbine`.

**Cost:** A small fall of the reading takes some seconds to disprove, in which the rotor is restrained.
