# A second opinion on the rotor's speed

Without load, the reference rotor goes from rated to trip speed in 0.3 s. A sensor that measures every 200 ms cannot be disproved by its own
readings in that time ([READINGS-6](bugs/readings-6.md)). [Rule upon rule](readings-and-stops.md) had tried, and stopped sound turbines too ([DEVICE-17](bugs/device-17.md)).

| Option | Outcome |
|---|---|
| stop when a model disagrees with the reading | not tried: real blades and flow meters differ from the model by more than the margin to the trip speed |
| believe the generator, whose power over torque is a speed | it finds a fall at once, but says nothing without load |
| and add load when the model says that the rotor is too fast | 126 of 960 failures of a 500 ms sensor still oversped: in a strong flow, peak torque does not hold a rotor at fine pitch |
| and add pitch as well | chosen at first. An error of the model costs a pulse of power, and no stop |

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

## Pitch for the model, load for the reading

The zeros above did not hold on rotors that they were not tuned on, and load for a mere doubt broke power limits ([RESTRAINT-1](bugs/restraint-1.md)). So the rig got
unlike blades, stall, a lagging or distant flow meter, a smoothed power and a computed one. A throwaway loop draws each device at random, with an inertia of 0.7 to 2 times the
rated one and a power that reads 7% low to 5% high. Each failure is followed by a restart. The limits were tuned on seeds 1 and 2, and this is seeds 11 and 12.

| Flow meter and blades | Oversped of 1,200, before | After | Top speed, before | After | Sound runs of 200 stopped, before | After | kJ above the limit, before | After |
|---|---|---|---|---|---|---|---|---|
| exact | 25 | 1 | 2.94 | 1.63 | 1 | 0 | 0 | 0 |
| 10 to 25% low | 81 | 10 | 3.18 | 1.59 | 5 | 1 | 1,683 | 0 |
| 25 to 40% low | 108 | 19 | 3.18 | 2.04 | 1 | 0 | 209 | 0 |
| 10 to 30% high | 55 | 1 | 2.60 | 1.51 | 9 | 1 | 8,757 | 0 |
| unlike blades that stall | 71 | 10 | 3.06 | 1.59 | 6 | 4 | 3,801 | 6 |
| lagging, in other eddies | 69 | 17 | 3.28 | 1.63 | 4 | 2 | 6,643 | 0 |
| power computed from the speed | 455 | 168 | 3.62 | 2.79 | 0 | 0 | 2,066 | 0 |

All eight sound turbines that stopped had a speed in whole rpm.

| Option, on seed 1 with 3,600 failures | Outcome |
|---|---|
| as before: offsets to the model, and load for any doubt | 124 oversped, and 21,000 kJ above the limit |
| learn a scale for the flow, and give the model only pitch | 31 oversped, but a third of the failed sensors were never blamed, so a reading in doubt is now tested |
| and keep the law's recent load while in doubt | 16 oversped, and 495 kJ |
| the same without that load | 15 oversped, and 2 kJ. Chosen |
| a ceiling of 109% and not 111% | 11 oversped, for 0.3% of the energy. It is 110% |

More wrong guesses:

- That a verdict may come and go. The load that it adds hides the generator's speed, which ended the verdict before the turbine had stopped.
- That a smoothed power lags only the torque. In a start it lags the speed, and taught a flow that was too low.
- That a test can be judged by the model. A stalled rotor kept its speed while the model's fell by a quarter, so it is judged by 30° of pitch.
