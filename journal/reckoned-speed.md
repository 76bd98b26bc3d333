# A second opinion on the rotor's speed

Without load, the reference rotor goes from rated to trip speed in 0.3 s. A sensor that measures every 200 ms cannot be disproved by its own
readings in that time ([READINGS-6](bugs/readings-6.md)). [Rule upon rule](readings-and-stops.md) had tried, and stopped sound turbines too ([DEVICE-17](bugs/device-17.md)).

| Option | Outcome |
|---|---|
| stop when a model disagrees with the reading | not tried: real blades and flow meters differ from the model by more than the margin to the trip speed |
| believe the generator, whose power over torque is a speed | it finds a fall at once, but says nothing without load |
| and add load when the model says that the rotor is too fast | 126 of 960 failures of a 500 ms sensor still oversped: in a strong flow, peak torque does not hold a rotor at fine pitch |
| and add pitch as well | chosen. An error of the model costs a pulse of power, and no stop |

## Trials

All are in virtual time, on `tests/actuator/device_rig.hpp`, with a throwaway loop around it. `reckoned_speed_test.cpp` keeps a part.
A device has 960 failures: steady, noisy, frozen, scaled and drifting readings, in five flows and six duties. It has 36 healthy runs of 40 minutes:
three seas, turbulence up to 10%, and new limits every two minutes. The trip speed is 1.505 rad/s. The limits were tuned on these same runs.

| Device | Oversped, before | After | Top speed, before | After | Healthy runs stopped, before | After | Needless restraint in 24 h |
|---|---|---|---|---|---|---|---|
| ordinary | 146 | 0 | 2.95 | 1.44 | 0 | 0 | none |
| 50 ms polls | 174 | 0 | 2.97 | 1.42 | 0 | 0 | none |
| speed every 200 ms | 276 | 0 | 3.28 | 1.45 | 0 | 0 | none |
| speed every 500 ms | 420 | 0 | 3.43 | 1.45 | 10 | 0 | 63 s |
| pitch every 500 ms | 134 | 0 | 3.26 | 1.50 | 0 | 0 | none |
| torque every second | 193 | 0 | 3.15 | 1.42 | 24 | 0 | none |
| power every second | 196 | 0 | 2.95 | 1.43 | 0 | 0 | none |
| both every second | 197 | 0 | 2.95 | 1.43 | 0 | 0 | none |
| the ebb, with ±0.1 m/s of noise | 146 | 0 | 2.95 | 1.45 | 0 | 0 | none |
| that noise, once a second | 145 | 0 | 2.95 | 1.47 | 1 | 0 | 0.5 s |
| a flow meter in other eddies | 146 | 0 | 2.95 | 1.44 | 0 | 0 | 12 s |
| steps of 0.1 rpm, and all others coarse | 136 | 0 | 2.94 | 1.46 | 17 | 0 | none |
| steps of 1 rpm | 133 | 0 | 3.25 | 1.47 | 24 | 0 | none |
| flow read 10% low, 0.9 of the inertia | 147 | 0 | 3.00 | 1.44 | 0 | 0 | none |
| flow read 20% low, 0.7 of the inertia | 174 | 22 | 3.30 | 1.53 | 0 | 0 | none |
| flow read 20% high, twice the inertia | 91 | 4 | 2.23 | 1.55 | 0 | 0 | 4 s |

The meter in other eddies was so only in its healthy runs. The rig's rotor follows the very curve that the reckoning uses, so only the last three rows test a
wrong model, and none tests blades that stall.

## Wrong guesses

- That a reading which moves can be believed. A drifting one takes the reckoning along, so only the generator may now talk the model down.
- That what the generator measured stays true. A heavy rotor lags the model in a start, and that credit later hid an overspeed.
- That a rotor which outruns the model can be allowed for by an offset. It also runs away sooner, so the flow is scaled instead.
- That power over torque is always a speed. Real meters smooth it ([ROTOR-1](bugs/rotor-1.md)), or compute it from the speed itself ([ROTOR-2](bugs/rotor-2.md)).
  The table is from before those fixes, which changed one zero: one healthy run with a 500 ms sensor trips on overspeed.
