# What the fixes since 3bddfc9d cost

Controllers take 8 to 14% more CPU under the shipped law, and about a quarter more under ROSCO. So 400 turbines under ROSCO no longer fit 32 cores ([TOLL-1](bugs/toll-1.md)).
Three safeguards account for it, and all three stay.

Each of the four series below ran on a fresh 32-core AMD EPYC VM, with 3bddfc9d ("old") and the new build in turn, three times. Every run is here, in order.
The scenario is `scenarios/calm.toml`, with ten turbines for each host and no faults. For ROSCO 2.10.5 it gets the `[law]` of `tests/open_bugs/drills/calm-rosco.toml`.
"Withheld" is the drill's steal time, which was often large and uneven. Cores do not measure equal work in a run that shed turbines.

## How it showed

The new build is 7ba48682, with 400 turbines.

| The shipped law, 60 s | Old | New |
|---|---|---|
| Withheld, s | 45.4; 351.4; 3.2 | 292.2; 102.9; 13.2 |
| Missed cycles | 0; 234; 0 | 1,086; 1; 0 |
| Stops | 0; 3; 0 | 24; 0; 0 |
| Controller cores | 9.08; 9.69; 9.28 | 10.18; 10.74; 10.56 |
| Plant cores | 2.29; 2.36; 2.27 | 2.37; 2.51; 2.45 |
| Gateway cores | 0.90; 1.06; 0.91 | 1.02; 1.08; 1.03 |
| PSS of a controller, KiB | 299; 302; 300 | 314; 313; 312 |
| Setpoint answered, p99, ms | 42.7; 90.9; 40.3 | 105.3; 57.4; 43.6 |
| Setpoint in effect, p99, ms | 25.2; 52.2; 24.4 | 56.5; 32.7; 25.9 |

| ROSCO, 20 s | Old | New |
|---|---|---|
| Withheld, s | 232.0; 49.6; 0.31 | 97.3; 29.3; 0.23 |
| Missed cycles | 194,576; 21,850; 9 | 203,757; 93,805; 1,007 |
| Stops | 4,122; 798; 1 | 2,187; 1,030; 81 |
| Controller cores | 12.19; 16.28; 12.28 | 16.61; 16.81; 16.80 |
| Plant cores | 2.36; 2.41; 1.99 | 2.63; 2.51; 2.17 |
| Gateway cores | 0.97; 1.03; 0.76 | 1.07; 1.01; 0.86 |
| PSS of a controller, KiB | 809; 770; 739 | 946; 928; 892 |
| Setpoint answered, p99, ms | 8,952; 262; 41 | 1,094; 363; 202 |

## Which fix costs what

The new build is 0693dae8, and each drill lasts 8 s. Each variant changes a line or two of `tidal-law-host`. For fixed addresses the drill ran under `setarch -R`.

| | Controller cores | Missed cycles | Stops | Withheld, s |
|---|---|---|---|---|
| **300, the shipped law:** old | 6.95; 6.89; 6.39 | 0; 0; 0 | 0; 0; 0 | 1.4; 2.4; 0.1 |
| new | 7.47; 7.10; 7.64 | 0; 0; 0 | 0; 0; 0 | 0.8; 0.4; 9.5 |
| … with fixed addresses | 7.07; 6.79; 6.95 | 0; 0; 0 | 0; 0; 0 | 0.5; 3.0; 1.4 |
| **300, ROSCO:** old | 10.45; 10.60; 10.16 | 0; 25; 0 | 0; 2; 0 | 1.6; 3.8; 2.4 |
| new | 12.88; 12.99; 12.68 | 75; 22; 22 | 5; 1; 2 | 2.1; 2.3; 0.1 |
| … with no timer | 11.15; 11.10; 10.26 | 0; 2; 0 | 0; 0; 0 | 0.2; 8.9; 0.0 |
| … with no check before a call | 12.82; 11.48; 10.87 | 137; 0; 0 | 5; 0; 0 | 15.7; 0.1; 0.0 |
| … with a head start of 500 µs, not 125 | 12.28; 11.30; 10.24 | 0; 0; 0 | 0; 0; 0 | 1.1; 0.1; 0.0 |
| … with no timer, no check and fixed addresses | 10.76; 10.76; 9.14 | 0; 0; 0 | 0; 0; 0 | 1.2; 9.6; 0.0 |
| **400, ROSCO:** old | 14.91; 12.88; 14.41 | 162; 0; 36,123 | 12; 0; 1,253 | 6.1; 0.7; 49.7 |
| new | 15.10; 15.90; 15.95 | 52,657; 8,476; 445 | 1,030; 235; 36 | 42.1; 6.3; 0.1 |

By the medians, [random addresses](bugs/listed-26.md) cost 0.5 cores, which is nearly all of the shipped law's rise. [The timer](bugs/library-5.md) costs 1.8, and [the check](bugs/listed-3.md) 1.4.
Those add up to more than the 2.1 that they cost together. The variants always ran in this order, and the machine's speed drifted by as much as the smaller differences.

## A wrong guess

A longer head start saved nearly as much as no timer. So I took the check, which fetches ROSCO's 21 pages from memory, for what made sound calls overrun their 125 µs and be paused.
I then started the timer only after the check, for a state of up to 32 pages. Pauses were not counted.

| ROSCO, 8 s | Controller cores | Missed cycles | Stops | Withheld, s |
|---|---|---|---|---|
| **300:** old | 10.30; 9.67; 8.48 | 0; 0; 0 | 0; 0; 0 | 2.6; 0.1; 0.1 |
| new | 12.64; 12.24; 11.21 | 11; 0; 0 | 1; 0; 0 | 1.9; 0.1; 0.1 |
| … with the timer after the check | 12.20; 11.79; 10.79 | 0; 0; 0 | 0; 0; 0 | 0.5; 0.1; 0.0 |
| **400:** old | 14.21; 12.88; 11.07 | 61; 0; 0 | 5; 0; 0 | 9.4; 0.2; 0.1 |
| new | 16.32; 15.46; 15.62 | 16,018; 2,697; 911 | 245; 98; 43 | 2.8; 0.1; 0.1 |
| … with the timer after the check | 15.93; 15.84; 15.45 | 8,701; 3,221; 436 | 239; 145; 43 | 1.7; 0.1; 0.1 |

That saved 4% with 300 turbines, and nothing with 400. It also let a slow library hold its core for longer, so I took it out.

The likelier reason is that a timer of 125 µs is nearly always its core's next, so that Linux must program the hardware to set it and again to clear it, which is slow in a VM. That is not measured.
If it is right, one timer for a lane's whole batch would save most of the cost.
