# A second opinion on the rotor's speed

All of this has been deleted in favour of [two speeds](two-speeds.md). Commit 2826b930 has the code.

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

All eight sound turbines that stopped had a speed in whole rpm. After the fix of [COARSE-1](bugs/coarse-1.md) none stops, and one more failure with a computed power overspeeds.

| Option, on seed 1 with 3,600 failures | Outcome |
|---|---|
| as before: offsets to the model, and load for any doubt | 124 oversped, and 21,000 kJ above the limit |
| learn a scale for the flow, and give the model only pitch | 31 oversped, but a third of the failed sensors were never blamed, so a reading in doubt is now tested |
| and keep the law's recent load while in doubt | 16 oversped, and 495 kJ |
| the same without that load | 15 oversped, and 2 kJ. Chosen |
| a ceiling of 109% and not 111% | 11 oversped, for 0.3% of the energy. It is 110% |

On seed 13, which nothing was tuned on, 35 of 3,600 failures beside a power meter of its own oversped, and none of 700 sound runs stopped. Taking the flow for 15% higher until
a load has taught better made that 18, for 0.5% of the energy. It is not in: every rotor that starts under a low limit would turn slower and be in doubt, which was not tried on the simulated plant.

More wrong guesses:

- That a verdict may come and go. The load that it adds hides the generator's speed, which ended the verdict before the turbine had stopped.
- That a smoothed power lags only the torque. In a start it lags the speed, and taught a flow that was too low.
- That a test can be judged by the model. A stalled rotor kept its speed while the model's fell by a quarter, so it is judged by 30° of pitch.

## The generator overrules the model

Those trials judged sound turbines by their stops, and by a mean power that low limits kept down. So they missed that the model's pitch cost up to a third of the power
([BLADE-2](bugs/blade-2.md), [BLADE-3](bugs/blade-3.md)). Now the model alone earns nothing while the generator bears the reading out: its speed agrees, it rules out an overspeed
however its power is smoothed, and the flow that this needs is plausible. The loop got blades whose pitch brakes 0.5 to 1.3 times as early. It was tuned on seeds 1 and 2, and this is seed 22.

| Flow meter and blades | Oversped of 800, before | After | Top speed, before | After | Sound runs of 80 stopped, before | After |
|---|---|---|---|---|---|---|
| exact | 0 | 0 | 1.49 | 1.49 | 0 | 0 |
| 10 to 25% low | 3 | 3 | 1.64 | 1.63 | 0 | 0 |
| 25 to 40% low | 18 | 17 | 1.77 | 1.96 | 0 | 0 |
| 10 to 30% high | 1 | 0 | 1.57 | 1.50 | 0 | 0 |
| unlike blades that stall | 8 | 7 | 1.87 | 1.90 | 1 | 2 |
| blades that need other pitch | 3 | 2 | 1.56 | 1.56 | 1 | 0 |
| lagging, in other eddies | 14 | 13 | 1.76 | 1.76 | 0 | 0 |
| power computed from the speed | 108 | 114 | 2.78 | 3.03 | 0 | 0 |

No sound run exceeded its limit, before or after. On seed 21, without the rule for a load that goes, 46 of 7,000 failures beside a power meter of its own became 45,
135 of 1,000 with a computed power became 149, and 4 stops of 800 sound runs became 1.

| Option, on seed 1 with 2,800 failures beside a power meter of its own | Oversped |
|---|---|
| as before | 17 |
| believe a generator whose power over torque agrees | 25: a smoothed power agrees with a low reading on its way up |
| and that rules out 135% of rated | 21 |
| and that rules out 120%. Chosen | 17 |
| and give it 12 s before a test. Chosen with 9 s, or a slow power meter keeps BLADE-2 | 20 |
| believe also one that only rules out 110% | 22, for little of the power in swell |

A wrong guess: that the model's error was only a cost. It had kept blades that shed little at a high pitch, and without it a stuck speed that jitters oversped in 74 of 128 curtailments, and not 22.
So the blades now turn at their full rate while the load goes and a reading in doubt does not move, and none does ([BLADE-5](bugs/blade-5.md)).

## The meter's lag, and a first ceiling

Each fix above had hurt something that its trials did not measure. So one throwaway loop now measures all four: overspeeds after a failure, stops of sound turbines, energy above
a limit, and each sound run's energy against the same run before. It has twelve kinds of rotor and flow meter, ten kinds of PLC, and a swell of up to 20% in failures too.
A sound run has five limits of 70 s each, from the service's start. It was tuned on seeds 1 to 4, and this is seed 11, with 1,000 failures and 300 sound runs in each row.

| Flow meter and blades | Oversped, before | After | Sound runs stopped, before | After | kJ above the limit, before | After | Energy |
|---|---|---|---|---|---|---|---|
| exact | 1 | 1 | 0 | 0 | 0 | 0 | 0.0% |
| 10 to 25% low | 7 | 4 | 0 | 0 | 0 | 0 | 0.0% |
| 25 to 40% low | 21 | 9 | 0 | 0 | 0 | 0 | -0.1% |
| 10 to 30% high | 3 | 3 | 0 | 0 | 0 | 0 | -0.3% |
| unlike blades that stall | 6 | 3 | 4 | 4 | 0 | 0 | -0.5% |
| blades that need other pitch | 3 | 3 | 1 | 1 | 0 | 1 | -0.1% |
| those, and a slow or smoothed power | 8 | 7 | 0 | 0 | 0 | 0 | -0.1% |
| those, and a speed in whole rpm | 6 | 2 | 0 | 0 | 258 | 139 | -0.1% |
| lagging, in other eddies | 34 | 21 | 0 | 0 | 2 | 0 | +0.3% |
| averaging over 3 or 10 s | 63 | 30 | 2 | 1 | 1,097 | 2 | +1.6% |
| that, and a slow or smoothed power | 92 | 37 | 0 | 0 | 0 | 0 | +3.4% |
| power computed from the speed | 152 | 152 | 0 | 0 | 0 | 0 | -0.1% |

127 sound runs gained over 3%, and 21 lost over 3%. The worst loss is a run that stopped in both builds, but sooner. The stops are [STALL-1](bugs/stall-1.md) and
[DROP-1](bugs/drop-1.md), and overspeeds of the law itself beside a slow sensor. With power meters from 15% low to 10% high, on seed 12, 6 of 2,400 sound runs stopped in each build.

| Option, by itself | Outcome |
|---|---|
| a ceiling of 100%, 95% or 90% until the scale is learnt | 19 overspeeds of 2,000 became 9, 5 and 4, for 0.1 to 0.2% of the energy. It is 95% |
| begin with a scale of 1.15 | 19 became 12, and one sound run lost 43% |
| under load, believe a generator whose mean over 8 s agrees | ends the loss in swell, but 114 overspeeds of 3,000 became 123 to 140, with any of five guards |
| let that mean lower the scale, or excuse the model by its proven error | 46 of 1,000 became 54 to 62 |
| fit the meter's lag, always | the loss in swell ends, and 76 overspeeds of 1,000 beside such a meter became 28. But a failed reading taught exact meters a lag: 33 of 3,500 became 53 |
| and use only a fit that explains 30 to 50%, after 15 s. Chosen | 148 of 2,000 became 75, and other meters are as before |
| test whole rpm after 30 s. Chosen | failures that are not found in a minute fell from 90 of 1,500 to 50 |
| test a coarse reading in doubt at once, under 10% of the load | 1 of 256 frozen readings oversped, and not 11, but sound rotors swung, and gave 6,900 kJ above their limits, and not 340 |
| only under 1%, and carry a coarse reading from the edge of its step. Chosen | none of 256, and 210 kJ |

More wrong guesses:

- That the loss in swell was a choice between the model and the generator. Every way to believe the generator sooner cost overspeeds. Making the model right gained on both sides.
- That a lower ceiling changes only pitch. The rule for a reading far below the model waited for rated speed, which the model then never reached.
