# A pitch with another zero, and a slow speed

Two kinds of device that the manual calls good defeated the shipped law: [SPAR-3](bugs/spar-3.md) and [SPAR-1](bugs/spar-1.md).
Both are mended on the turbine's side, which knows what was written and how often the device measures. That serves libraries and
owners' laws too, and needs no new format.

The figures are of `DeviceRig` in virtual time: twelve runs of 90 s for each row, in three flows and four seas, under a limit of 300 kW.
Powers are of the last 40 s.

## The pitch

Laws keep their demand within 1° of the reading. If the zeros differ by more, every demand is on one side of the blades.

| Option | Why not, or result |
|---|---|
| Let the law lead by 6° | Not built. A library's limiter would then wait 6° below the blades, and take over late. So would the law after each restraint |
| Stop, and name the pitch | Not built. It needs the same evidence as the trim, and stops a turbine that can run |
| Correct the reading | Not built. A wrong correction could call 80° feathered |
| **Trim the demand** | Below |

| The reading is off by | Stops before | With a trim learnt only from movement |
|---|---|---|
| 0°, ±0.7° | 0 | 0, with the same power |
| -1.2° | 12 overspeeds | 0 |
| -2.5°, -4.5° | 12 and 11 | 4 each, as `pitch is stuck` |
| +1.2° to +4.5° | 12, never started | 0 |

We had thought that movement was evidence enough. But at fine pitch the law asks for no less than 0°, so a reading of -1° rests there, and looked stuck.
A reading beyond an end now counts as one that has moved that way. One wild reading then taught a wrong trim ([RIG-1](bugs/rig-1.md)), so the trim is learnt only early in a start.

## The speed

The torque goes from none to rated within 0.1 rad/s, and the rotor gains that in a tenth of a second. The law is now given the
[carried speed](reckoned-speed.md) until the next reading is due. To lower the law's gain instead would have helped no library.

| Measured every | Peak before, kW | After | Highest mean before | After |
|---|---|---|---|---|
| 100 ms | 302 | 301 | 300 | 300 |
| 200 ms | 460 | 301 | 309 | 300 |
| 300 ms | 609 | 301 | 325 | 300 |
| 500 ms | 695 | 303 | 361 | 300 |
| 300 ms, with a flow meter 20 to 25% wrong or in other eddies, or another inertia or blades | 448 to 674 | 301 to 305 | 304 to 357 | 300 |
| 200 ms, in whole rpm | 696 | 486 | 321 | **331** |
| 300 ms, in whole rpm | 705 | 455 | 335 | **330** |

The last two rows stay open.
