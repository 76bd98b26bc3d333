# A loop with OpenFAST

## The problem

Tidal's laws had been tuned and tested only on Tidal's own rotor. A throw-away bridge, which played a PLC over Modbus in real time, showed two bugs within minutes
([DRIVE-1](bugs/drive-1.md), [DRIVE-2](bugs/drive-2.md)). It needed a whole site, and quiet cores.

## The design

OpenFAST loads a bridge of 20 lines as its controller, which passes each call down a socket. At the other end, `tidal law openfast` runs `DeviceControl`, the actuator and the law in
virtual time. A run of 210 s takes 40 s of one core, nearly all of it OpenFAST's.

| Option | Why not |
|---|---|
| A PLC over Modbus, in real time | It takes five times as long, and a stall of the machine changes its figures. |
| The whole of Tidal as OpenFAST's DISCON library | A user's library would have to be hosted from inside OpenFAST's process, and a site's own laws linked twice. |
| OpenFAST 5.0 | It refuses the input files that come with ROSCO 2.10.5. 4.2.1 reads them, but for one name of an output. |
| The floating platform | It ran slower than real time. |

OpenFAST gives its controller a flow of zero when the turbine is under water, so the flow meter reads the script. The case has no brake, so the generator plays it.

The law from before [the new loop](pitch-loop.md), in this loop:

| Drive | Gust | Travel in 2.5 m/s | Feathering at cut-out |
|---|---|---|---|
| 0.5 Hz | trips on overspeed | | |
| 1 Hz | 10 s mean 7.1% over | 2.3°/s | 4.4°/s |
| 2 Hz | 0.2% over | 2.3°/s | 7.8°/s |

## Whose doing ROSCO's hunting is

We ran ROSCO in the same case without Tidal, with its own model of the drive (`PA_Mode` 2). Pitch travel in a steady 2.0 m/s, in degrees a second:

| | 0.5 Hz | 1 Hz | 2 Hz |
|---|---|---|---|
| Alone | 1.26 | 0.56 | 0.33 |
| Under Tidal | 1.24 | 0.89 | 0.78 |
| Alone, with constant torque in place of constant power | 0.75 | | 0.21 |
| Alone, with twice the proportional gain | 0.59 | | 0.16 |
| Alone, without the notch at 1 rad/s | 0.77 | | 0.01 |
| Under Tidal, without that notch | 1.36 | | 0.06 |

So it is ROSCO's, with this case's settings, and with every drive. We had guessed that Tidal's limiter caused it. Near fine pitch the blades have little hold on the rotor, constant power takes
damping away, and the notch takes phase away at the period of the swing, about 7 s. Tidal widens it with the faster drives. Constant power is part of the cause,
and Tidal holds its ceiling in every cycle where ROSCO lets the power swing by 5%. We take that for the reason, but did not separate it from the PLC's delay.

This misses the aim of 0.3°/s in steady flow, at this one flow. Physics does not forbid it, since the shipped law meets it. To meet it for ROSCO, Tidal would have to take the pitch from a library that is within every limit.
The test demands that this is ROSCO's only miss, and that it is no worse than 1.3°/s.

Alone, ROSCO reaches 135% to 150% of rated speed in the gust, which would trip. Under Tidal the limiter has the pitch then.
