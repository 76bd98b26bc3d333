# Two speeds, in place of a guess about one

A speed that freezes or reads low makes a law drop the load and run the rotor away. [A thousand lines](reckoned-speed.md) judged one sensor by a
model of the water, and restrained a rotor in doubt. Each fix of theirs made the next bug: eleven were open, and one of them could not be fixed at all.
A sensor that drifts low, with a power computed from it, gives the very inputs of a sound turbine whose flow meter drifts high
([READINGS-6](bugs/readings-6.md)). Real turbines have two speeds and an overspeed switch, so Tidal now requires them.

## The options

All trials are in virtual time, on `DeviceRig` under the shipped law. Devices were drawn with wrong flow meters, unlike blades and swell. This table is from a prototype.

| | One speed, reckoned | Two speeds, compared |
|---|---|---|
| Overspeeds in about 10,000 failures of the speed | 197 | 0 |
| Top speed in rad/s (the trip is 1.505) | 2.94 | 1.43 |
| Failures wrong by 0.1 rad/s and unfound after 70 s | 2,005 | 0 |
| False stops in 2,000 sound runs | 97 | 0 |
| Overspeeds in 1,000 failures, if both speeds come from one sensor | about 20 | **440** |

| Also tried | Outcome |
|---|---|
| hold the command while the speeds differ | 5 of 4,000 failures oversped. Giving the law the higher speed left none |
| rely on the switch if both speeds are one sensor's | those rotors still reached 1.83 rad/s |

The table's last row is why [the proof test](proof-test.md) lands with the deletion.

The sweep in `tests/actuator/sensor_sweep_test.cpp` draws from the whole contract below, and from pitch drives of 0.5 to 10 Hz.
With `TIDAL_SWEEP_SEED=79 TIDAL_SWEEP_TIMES=10` it finds no overspeed in 6,000 failures of each speed, and no stop in 2,000 sound runs or in 1,000 with wild values.

Its first run of that size, on seed 77, stopped 7 of those 1,000, for two reasons that the run in CI was too small to show:

- A wild value that was just too small to be a jump became the last good one, and the way back was a jump that lasted. A speed that is back at the other's last good value is now no jump.
- The pitch was compared with a drive of half the rated speed. Real blades get further than that, so they seemed astray once the demand had turned back. The slow drive now keeps up with blades that are ahead of it.

Seed 78 then stopped 1 of the 2,000 sound runs, by an older rule. Under the lowest speed limit, a speed in steps of 1% made the torque swing by 12% of rated twice a second. A meter that measured once a second
always caught the same power, which counted as stuck. The evidence against a power must now be unbroken. The swing itself remains.

## Where the two signals live

| Option | Outcome |
|---|---|
| a sixth standard input, and a fault named `overspeed` | not built. Stored stops name a signal by its place, so every declared one would have moved. Sites that followed the manual may have a fault of that name, with the opposite sense |
| tables of their own in the map, and channels 96 and 97 | chosen. No catalog, fingerprint or sample changes, and a driver finds its old inputs where they were. The status does not show the second speed, so the log gives both values |

## The loop's contract

The model also carried a slow speed forward, so slow devices had to go with it. One bound on the whole loop does better than one on each part.

| | Refused above | Seen in the prototype |
|---|---|---|
| the speed's update and filter, two reads and two writes | 130 ms | a limit held to 140 ms, and swung from 180 ms |
| the first speed's step | 1% of rated | 2% gave 301 kW under 300 |
| the second speed | 100 ms, and steps of 2% | at 200 ms, wild values broke limits |

We expected every corner to hold under the law as it was. With the coarsest step too, three of the five reached a 10 s mean of 303 to 306 kW under 300.
Under [the law for a drive that lags](pitch-loop.md), all stay within 1%.

## Power and torque

With the speed proven, a power that does not fit torque times speed names that pair ([RATIO-1](bugs/ratio-1.md)). The prototype's rule for a low power applied
at any load, which would stop a parked turbine that draws over 2% of rated for itself. It now needs a load of 15%.

## Tests that changed

| Was | Is |
|---|---|
| `reckoned_speed_test.cpp` | `two_speeds_test.cpp`, with its seven disabled cases that concern the speed enabled |
| devices with a speed every 100 to 500 ms or in whole rpm, or with replies of 50 ms, there and in `bad_readings_test.cpp` and `imperfect_devices_test.cpp` | the slowest and coarsest that the contract allows: 90 ms, 1% and 40 ms. `TurbineMap.StatesEachFigureOfTheContractAndIsRefusedOneStepBeyondIt` and `TheLoopsContract.StopsATurbineOneStepBeyondAnyCorner` refuse the rest |
| at most 2 s of restraint, or 1 kJ of added load | no added torque at all |
| `ARestraint.TurnsBladesThatHaveDemandsOfTheirOwn` | `BladesWithDemandsOfTheirOwn.AreLeftToTheDeviceOnceTheSpeedsDisagree` |
| a frozen speed is found in a minute though it stays right, in two tests | `AFrozenSpeed.IsNeverWrongForLongAndIsFoundOnceTheRotorLeavesIt`, within 200 ms of being wrong. **One that stays right is no longer found,** since only moving the blades found it |
| three `Monitor.FindsAFrozenSpeed` tests, by pitch, power and flow | `Monitor.FindsEitherSpeedFrozenOnceTheOtherHasLeftIt` |
| stops that said `rotor_speed is stuck` | the same stops, which say that the speeds disagree |
| `BadReadings.NeverReleaseTheBrakeOfAParkedTurbine`, with one speed at 0.15 rad/s | with both, and then with one, for which the device now holds the rotor |
| the two tests of `APowerThatReadsAFifthHigh` | two of `APower`, over gains from 50% to 150% |
| `TurbineNodeTest.TripsOnOverspeedThoughItsSpeedSensorIsStuckAndCommandsKeepComing` | `TurbineNodeTest.StopsARunawayThoughCommandsKeepComingAndSoonerIfASpeedIsStuck`: the same trip with sound sensors, and a stop below rated speed with a stuck one |
| the checker excused stops for a stuck speed until the brake was on, with three tests of `AStuckSpeed` and a planted bug | it excuses none 3 s after the fault, with two tests |
| `Monitor.FindsAPitchThatIgnoresItsDemandUntilItMoves` excused blades that crept at 1°/s | they must move at their rate |
| `check` passed reads of 50 ms, and refused demands 180 ms apart | it passes 36 ms and refuses 37 |
| a disabled test that a demand passes a hung read of a driver that is slow to open | `FilesDriver.ThatHangsInAReadIsNamedByTheStopRatherThanASensor`. **The demand still waits** ([DEVICE-12](bugs/device-12.md)) |
| the planted bug of RETEST-11, in a deleted line | `one-wild-speed-is-a-disagreement`, under the same test |
| real turbines began as `unproven` in the system tests | they begin as `untested`, and pass the proof test first |
