# Readings and stops at a real turbine

A test against a mock PLC drove a rotor to twice its trip speed with one broken wire and one restart ([DEVICE-1](bugs/device-1.md), [DEVICE-2](bugs/device-2.md)).
Our own tests judged readings and alarms, and never the rotor behind them. So the decisions moved from the threaded shell into `DeviceControl`, and
`tests/actuator/device_rig.hpp` closes the loop around it in virtual time.

## The rules

| Rule | Instead of | Because |
|---|---|---|
| a stuck input stays so until it moves, unless a parked turbine would show that value | staying so always | a true zero cannot move at rest, so a mended turbine could never start |
| far from rest while parked is stuck | saving the alarm | it needs no new stored field |
| rest is bad in a flow that could take an unloaded rotor to rated speed | any flow above cut-in | near cut-in a healthy rotor needs seconds to reach 0.1 rad/s |
| a sudden rest, or one that the generator contradicts, leaves the stop to the device | braking only with feathered blades | a loaded rotor is at rest long before that, and would be motored backwards or let go in every stop |

## False stops

Each row is 36 healthy runs of an hour in that rig, in virtual time: three seas, turbulence from 0 to 10%, and new limits or a stop every two minutes.
The loop around the rig was a throwaway program.

| Device | Runs that stopped, before | After |
|---|---|---|
| ordinary; flow in steps of 0.1 m/s; 50 ms polls; speed every 200 ms; pitch every 500 ms; torque and power every second | 0 each | 0 each |
| the ebb, with ±0.1 m/s of noise | 1 | 1 |
| speed in steps of 0.1 rpm, and all others coarse | 13 | 13 |
| speed in steps of 1 rpm | 35 | 35 |
| speed every second | 20, for a true overspeed | 20 |

The stops with a noisy flow or a coarse speed are "rotor_speed is stuck", by the older rules, which ignore the sensor's resolution. [A reckoned speed](reckoned-speed.md) has since replaced those rules, and the others for the speed below.

We first called every fall to rest a jump. That added 6 stops to the last row: with so slow a sensor the law stalls the rotor, and a bad reading then made it
hold the torque that had done so. Now the load must be too small to explain the fall.

## A frozen speed

Each row is 50 runs, frozen for ten minutes.

| Power, turbulence | Not found, before | After | Oversped first, before | After |
|---|---|---|---|---|
| none, 10% | 0 | 0 | 8 | 8 |
| half, 10% | 0 | 0 | 1 | 0 |
| none, 2% | 22 | 8 | 0 | 0 |
| half, 2% | 14 | 6 | 0 | 0 |
| full, 10% or 2% | 0 | 0 | 0 | 0 |
| none, half and full, 0.5% | 45, 41, 25 | the same | 0 | 0 |

At 0.5% the rotors that were not found rose by 0.055 rad/s at most, so there was little to find. The crossed test found one more case: a speed that froze early in a stop,
followed by a start, reached 1.52 rad/s within the second that the older rule waits. So a rise of 10% in power needs only 100 ms.

## A speed that fails low

Rules for a reading of rest left out all other wrong values ([READINGS-6](bugs/readings-6.md)). Each row is 80 runs: eight readings from 0 to 1 rad/s, steady or noisy, in five flows.

| Speed measured every | Passed the trip speed, before | After | Of those never stopped, before | After |
|---|---|---|---|---|
| 20 ms | 5 | 0 | 3 | 0 |
| 200 ms | 49 | 12 | 36 | 0 |
| 500 ms | 49 | 30 | 36 | 0 |

Healthy runs stopped exactly as often as before: 36 runs of 20 minutes for each of 13 devices. Two devices that the first table lacks stop falsely either way:
27 of 36 as "power is stuck" if the torque alone is measured once a second, and 2 as "rotor_speed is stuck" if the power alone is.

## Confirming a lock

A sample has one set of locks, which both confirms them and gives them back to a unit with old disks. Format 12 has no room for another.
A check at the gateway alone would miss a device that refuses writes. To leave a lock out until it is taken would lose it in a cold start.
So it is left out only while pairs show that the unit has it. The turbine's records keep the set that it enforces. [LISTED-6](bugs/listed-6.md) has what remains.
