# A law that does not trip by itself

**Problem.** A trip stops a turbine until an operator comes, so a law that trips on healthy sensors undoes all that the
cluster does to avoid a stop. The machine makes that easy: without its load the rotor overspeeds in under half a second,
and pitch moves 10° a second. One curtailment, obeyed at once, is enough.

**Options.** Two defences, tried apart and together. The *ramp* lowers power by 150 kW/s, a pace that pitch can follow.
The *guard* adds torque above 104% of rated speed, whatever the power limit says.

Each row is 1,000 runs of 60,000 steps, half in flood and half in storm, at turbulence 0.2, under the disturbances of
`tests/control/abuse_test.cpp`: bursts of 40 limit changes a second, sudden curtailments, run and stop, gaps, plant
stalls, safe stops released while spinning, and lost memory. The law trips at 120%. The test itself runs 40 of these
seeds, for half as long.

| Law | Cycle | Runs that tripped | Top speed |
|---|---|---|---|
| neither | 10 ms | 747 | 143% |
| guard alone | 10 ms | 1 | 122% |
| ramp alone | 10 ms | 0 | 119% |
| **both** | **10 ms** | **0** | **107%** |
| both | 50 ms | 0 | 108% |
| both | 100 ms | 12 | 123% |

**Choice.** Both: either alone leaves no margin. The price is that a limit takes effect in its start cycle, but a cut
from full power to nothing takes 3.3 s to complete, and a gust may briefly exceed a power limit. The gains are good for
cycles up to 50 ms, and not for 100 ms.

**What failed.**
- The first version compared its first speed reading with the zero in blank memory, unless `elapsed` was zero too. It
  took a spinning rotor for a sensor spike, and for a cycle asked for feather and no torque. The abuse runs passed all
  the same, at 111%; the test for a bumpless start found it.
- A test rig whose speed sensor only toggled its last digit was tripped as stuck. That check needs a sensor with real
  noise. The simulated one has 100 µrad/s, and so now has the rig.

**Not modelled.** The blades do not stall, the drive train is rigid, and the generator has no lag. The curve is fitted
to the data sheet: 211 kW at 1.5 m/s, and rated power at 9° in 2.5 m/s. Real blades would need the gains found anew.
