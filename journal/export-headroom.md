# Room under the export limit for waves that outrun the pitch

## The problem

When the flow rises faster than the blades can turn, the law loads the generator beyond its cap, or the rotor would trip. A sweep of real
devices found five runs in 2,000 whose 10 s mean was over its limit for that reason, all with a swell of 20% ([LOOP-3](bugs/loop-3.md)).

[The new pitch loop](pitch-loop.md) ended those: with that swell, every 11 s, the worst of 480 runs was 0.6% over a turbine's cap, and the farm aims 1% under
what X1 allows. Shorter waves still break it. So the simulated sea got `chop`, a wave of 6 s that meets all turbines at once.

## What we tried

The worst 10 s mean against the limit, in 300 s, for one turbine and for eight, at 30% of rated power:

| Drive, and height of the waves | No room | Room of 1 times the forced power | Of 1.5 times |
|---|---|---|---|
| 0.5 Hz, 25% | +7.9%, +1.6% | −0.5%, −5.4% | −4.2%, −8.4% |
| 0.5 Hz, 30% | +27.8%, +16.9% | +0.7%, −7.4% | −8.0%, −15.1% |
| 10 Hz, 25% | +1.7%, −0.2% | −0.3%, −2.4% | −1.6%, −3.2% |
| 10 Hz, 30% | +11.3%, +2.3% | −0.6%, −7.9% | −7.7%, −12.5% |

The rows with room also had the wider band of torque, and a quicker return to fine pitch than we kept. We chose 1.25. Our first guess was 3, which took some farms to
zero: less load makes a rotor faster, so room feeds on itself.

The forced power is what a turbine gives above its cap, and at most what the law's guard adds at its speed. So shedding, and a turbine that ignores its cap, do not count.

We did not try a fixed headroom, since X2 leaves only 1.5% for it. Nor did we let a turbine pay its excess back, since the window that ends with the wave has been broken by then.

## What it costs

In waves of 30% the farm is up to a third under its limit, since X1 comes before X2. In the flood and the storm of the scenarios, farms still keep to X2.
A gateway that takes over learns the room afresh.

## Under a library

The room is learned, so it cannot cover the first excess. A library made such excesses in ordinary storms ([LOOP-4](bugs/loop-4.md)), where the shipped law makes none.
We first guessed that the gateway left too little room. But the trace showed the rotor at 115% of rated speed in a flow that rose by only 0.15 m/s each second.
The limiter held 106% to 110%, just under the generator's guard, and followed the library towards fine pitch at the drive's full rate.

The table has the worst 10 s mean above a fixed cap of 50 to 400 kW, in storms of 200 s with drives of 0.5, 1 and 10 Hz. Each cell is 12 cases of 4 to 150 seeds.
The swinging library jumps between 0° and 40°. The shipped law is at most 0.1% over.

| Speed that the limiter holds | Who sets the pace towards fine pitch | Example library | ROSCO | Swinging library |
|---|---|---|---|---|
| 106% to 110%, as before | the library | 7.8% | 2.0%, at 10 Hz | 4.4% |
| 106% to 110% | the limiter | 25.5% | 2.0% | 4.4% |
| 103% | the library | 0.1% | 0.0% | 1.8% |
| 103% | the limiter | 0.9% | 0.0% | 0.1% |
| 101% | the library | 0.1% | 0.0% | 1.7% |
| **101%** | **the limiter** | 0.1% | 0.0% | 0.1% |
| 100% | the limiter | 0.1% | 0.0% | 0.1% |

Neither change is enough alone, and the second alone is far worse. At 100% ROSCO no longer sees rated speed, and gave 1.8% less than a cap of 400 kW with the slowest drive.
At 101% it gives the cap. The example's blades then travel 1.1 to 1.4°/s on the slowest drive, where they travelled 5.0 to 5.7°/s.
Both changes apply only under a limit on power, so an unlimited turbine is the library's as much as before.

One test changed. `LibraryLaw.HandsACurtailedRotorBackWithinItsPowerLimit` needs a rotor above 107% of rated speed at a low power, which a limit no longer produces.
Its library now asks for that low power itself, and the limit comes with the switch of law. Its demands are the same.
