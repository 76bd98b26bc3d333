# A pitch loop for drives that lag

## The problem

The shipped law kept its demand within 1° of the measured pitch, as anti-windup, and its gains crossed over near 10 rad/s. Both suit only a drive without lag, which is what the simulated rotor had.
On OpenFAST's rotor with a drive of 0.5 Hz, a gust gave 861 kW under a limit of 500 and a trip, feathering took 35 s, and the blades swung by 0.65° for ever
([DRIVE-1](bugs/drive-1.md), [DRIVE-2](bugs/drive-2.md)). The same degree made a wrong zero fatal ([SPAR-3](bugs/spar-3.md)), and the trim that mended that caused
[RIG-1](bugs/rig-1.md) and [LOOP-2](bugs/loop-2.md).

A prototype that integrated from its own last demand held 300 kW with zeros of ±4.5°, a dead band of 1.2° and a drive 20% slow. With wild values in the other inputs, none of its 2,000 runs stopped, against 112.
That rule is kept: only the speed moves the demand. It left the gains to be found.

## What we tried

The rotor is light: rated torque alone speeds it up by 1 rad/s in a second, and the trip is 0.24 rad/s above rated. A drive of 0.5 Hz lags by 0.45 s. So gains that are stable lose the rotor in a gust.
We searched the constants of several structures by the cross-entropy method. The cases were gusts, steady flows, storms, starts and limits, on Tidal's curve and on ROSCO's table of torque coefficients,
with three drives, delays of up to 130 ms, and coarse speeds.

| Structure | Result, with 0.5 Hz |
|---|---|
| Small gains, and a catch that only feathers, with no filter | Best on clean readings: 1.34 rad/s in the gust. With noise and a filter it ratcheted the pitch up, and lost 3% in a storm. |
| A band of small gains, with higher gains on both sides, and a lead | 1.38 rad/s, a 10 s mean 0.7% over, and 0.04°/s in steady flow. We kept this. |
| The same, returning to fine twice as fast | It swung at 7°/s with the slowest loop allowed. |
| A limiter for libraries that looks 30% further ahead | It swung in 2.9 m/s on OpenFAST's rotor. |

Then we tuned on OpenFAST, which halved the gains at a lag of 0.7 s in place of 2 s. We had guessed that OpenFAST would be the harder rotor in the gust. It is the easier, at 108% of
rated speed against 114% on Tidal's curve. But it rings sooner at high pitch.

**The guard.** The generator used to help from 104% of rated speed, which breaks a power limit in every gust that a slow drive meets. From 113% it meets the gust. But the test of ride-throughs demands under 110%
in a storm, which only an early guard gives. So the guard follows the drive too, from 108% to 113%.

**The band of torque.** With 0.5 Hz, a farm in a storm fell 15.6% under its export limit, because each lull slowed the rotors into the steep part of the torque curve before the blades were back. A return to fine that is eight times as
eager still left 3.4%, and swung. Holding the torque over a wider band while the blades are pitched left 0.7%.

**A library's limiter** holds 110% of rated speed with the quickest drive. With 0.5 Hz, holding 105.5% left ROSCO the pitch for 50% of a flood, which is the least that its test accepts. 107.8% left it 66%, but let it hunt at 1.35°/s, which is more than it does alone. 106.4% gives 59% and 1.24°/s.

**The default.** We began with 1 Hz. Ride-throughs then recover more slowly than their test allows, and a site's own law, tuned on the old rotor, would swing in `tidal law test`. So the default is 10 Hz, with which
every limit of the older tests holds, and a real turbine's map must state its own.

[The loop with OpenFAST](openfast-loop.md) has the figures from before, and [the manual](../docs/openfast.md) those of today.

## What remains

With the slowest and coarsest speed that a map may declare, the blades travel 0.3 to 2.3°/s in steady flow, though the limits hold. A rotor of half the inertia swings with a drive of 2 Hz, until its gains are lowered.

## Tests that changed

| Test | Change |
|---|---|
| `Law.KeepsToItsRateLimits` | It demanded at most 0.101° in each step. The demand now leads, so it must stay within twice that lead, 0.5°, of a ramp at that rate. `WithEachDrive.TheBladesTrailARampByTheRatedLagAndReachBothEnds` holds the blades to 0.1°. |
| `Determinism.AnHourOfAbuseGivesTheSameBitsInEveryBuild` | It has a new hash, which g++ and clang++ give, optimized and not. |
| `ExportControl.KeepsToEachLimitThoughTurbinesGiveMoreOrLessThanTheLawAssumes` | It no longer also runs the law of format 12, which is deleted. |
| `ExportControl.ReachesItsLimitThoughTurbinesLoseAThirdOfTheirPower` | It was disabled. It now declares the efficiency, and also tries turbines a tenth off it. |

The trim's own tests were of behaviour, and stay: `APitchWithAnotherZeroThanItsDrive` and `AWildPitchReading`.
