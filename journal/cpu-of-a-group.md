# What a group's controller costs as a real process

**Method.** `tidal drill` on three hosts, in groups of 50, with 40 operators and 200 skewed setpoints a second. The machine is a 32-core Xeon VM whose other cores, and the idle
time of ours, went to compilers, with a load of 70 to 360. The same build took from 8 to 15 µs for a replica's cycle, by that load. So these runs show causes, and are no benchmark.

## Where the time goes

A replica's step needs 0.9 µs. Of a controller's CPU, the checksum of its memory took 29%, rows 15%, and the clock between units 2%. Lanes added a sixth.
The checksum covers 11 kB of each replica, and is the first to touch it after a sleep. At about 10 GB/s for a core, that alone is a microsecond.

These are controller cores over the plant's cores, which cancels the machine's speed, with 400 turbines. The builds took turns.

| Build | Three runs | Kept |
|---|---|---|
| The system's xxHash, built for SSE2 | 4.2; 3.8; 3.9 | |
| xxHash built again for AVX2 | 3.6; 3.3; 3.4 | Yes |
| That, and fetching the next replica into the second-level cache | 3.5; 3.6; 3.6 | No |

The checksum is still a quarter of the whole. Much of what it reads is the unused room of bounded lists, so the next gain lies in a smaller replica.

Groups of one cost no more than before. With 80 turbines on 8 hosts, in turn, 2826b930 took 1.12; 0.92; 1.21; 1.27 cores, and groups of one 1.01; 1.17; 1.17; 0.95.

## A host's death and empty return

The host is dead for 2.5 of 8 s. These are all the runs, in order.

| Turbines, cores | Build | Controller cores | Unserved per million | Stops; latched | Rejoin, p99 |
|---|---|---|---|---|---|
| 1,000 on 8 | first | 3.39 | 495 | 0; 0 | 1.6 s |
| 1,000 on 8 | AVX2. The hypervisor withheld 3.5 s | 2.92 | 23,846 | 1,567; 0 | 1.9 s |
| 1,000 on 8 | two housekeeping cores, and the joiner's priority for longer | 2.73 | 4,889, mostly the plant's | 0; 0 | 0.19 s |
| 1,000 on 8 | the same | 2.86 | 249 | 0; 0 | 0.90 s |
| 4,000 on 24 | the same | 10.9 | 63,479 missed, mostly the plant's | 2,200; 0 | 0.76 s |
| 4,000 on 24 | one more core for the plant, at a load of 360 | 10.5 | 476,231 | 37,380; 2,308 | 3.1 s |
| 3,000 on 24 | the same | 8.7 | 14,208 | 3,776; 150 | 0.39 s |

A calm run of 1,000 took 2.93 cores and served every cycle.

With one housekeeping core, two gateways, the recorder and every process start shared it, and orders took 5 to 7 s. Groups make control so much cheaper that
housekeeping needs more than its fifth of a machine, so the core plan now counts it.

**4,000 was not shown.** The run of 3,000 served every cycle for 18 s, through the death and the return. Its misses came at the start, and in six seconds that began two
after the return, when all three hosts were late alike. At 15 µs, 9,000 replicas need all of the 13 cores that they had, so we take that for the cause, but have not proved it.
The gateways also fell behind at these sizes, on five cores, and answered few orders.

## On a quiet machine

These are all the runs behind [the figures that we first published](earlier-figures.md#groups), which give the commands. The two builds took turns on a 32-core AMD EPYC VM that ran
nothing else. The release ran the same files without `turbines_per_controller`, and reports no peaks.

| Drill | Build | Seed | Cores: controllers, plant, gateways | Bytes, datagrams | Their peaks | Unserved per million, longest gap | Stops, latched | Rejoin, p99, ms | In effect, p99, ms | Setpoints saved | Withheld, s | Broken |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1,000, calm | 2826b930 | 9101 | 17.57; 2.55; 1.37 | 1,573; 1.79 |  | 803; 4 | 0; 0 |  | 108 | 1,556 | 9.1 | none |
|  |  | 9102 | 15.92; 2.22; 1.23 | 1,566; 1.76 |  | 0; 0 | 0; 0 |  | 60 | 1,573 | 0.1 | none |
|  |  | 9103 | 15.02; 2.10; 1.12 | 1,556; 1.76 |  | 0; 0 | 0; 0 |  | 45 | 1,591 | 0.1 | none |
| 1,000, calm | 2ba58652 | 9101 | 4.25; 1.19; 1.24 | 159; 0.24 | 214; 0.36 | 0; 0 | 0; 0 |  | 28 | 1,556 | 0.1 | none |
|  |  | 9102 | 3.99; 1.13; 1.16 | 159; 0.24 | 217; 0.38 | 0; 0 | 0; 0 |  | 27 | 1,573 | 0.1 | none |
|  |  | 9103 | 3.63; 0.99; 1.05 | 160; 0.24 | 205; 0.36 | 0; 0 | 0; 0 |  | 27 | 1,591 | 0.0 | none |
| 1,000, host returns | 2826b930 | 9101 | 16.21; 2.76; 1.30 | 1,693; 1.89 |  | 2,964; 17 | 144; 0 | 1,892 | 719 | 1,300 | 7.3 | P4, P7 |
|  |  | 9102 | 13.60; 2.23; 1.03 | 1,603; 1.78 |  | 0; 0 | 0; 0 | 1,062 | 298 | 1,573 | 0.1 | none |
|  |  | 9103 | 13.37; 2.23; 1.04 | 1,666; 1.85 |  | 17; 1 | 0; 0 | 1,203 | 261 | 1,591 | 0.1 | P7 |
| 1,000, host returns | 2ba58652 | 9101 | 3.77; 1.16; 1.25 | 172; 0.25 | 240; 0.37 | 0; 0 | 0; 0 | 156 | 30 | 1,556 | 0.1 | none |
|  |  | 9102 | 3.52; 1.07; 1.11 | 172; 0.25 | 233; 0.38 | 0; 0 | 0; 0 | 160 | 39 | 1,573 | 0.1 | none |
|  |  | 9103 | 3.09; 0.92; 1.00 | 172; 0.25 | 237; 0.37 | 0; 0 | 0; 0 | 164 | 26 | 1,591 | 0.0 | none |
| 400, calm | 2826b930 | 9101 | 6.46; 0.93; 0.55 | 1,513; 1.50 |  | 0; 0 | 0; 0 |  | 25 | 581 | 0.1 | none |
|  |  | 9102 | 5.61; 0.80; 0.48 | 1,510; 1.49 |  | 0; 0 | 0; 0 |  | 24 | 623 | 0.1 | none |
|  |  | 9103 | 5.07; 0.69; 0.46 | 1,532; 1.49 |  | 0; 0 | 0; 0 |  | 25 | 676 | 0.0 | none |
| 400, calm | 2ba58652 | 9101 | 1.60; 0.46; 0.55 | 159; 0.24 | 223; 0.37 | 0; 0 | 0; 0 |  | 25 | 581 | 0.0 | none |
|  |  | 9102 | 1.39; 0.38; 0.47 | 159; 0.24 | 235; 0.38 | 0; 0 | 0; 0 |  | 23 | 623 | 0.0 | none |
|  |  | 9103 | 1.19; 0.33; 0.45 | 159; 0.24 | 239; 0.38 | 0; 0 | 0; 0 |  | 23 | 676 | 0.0 | none |
| 400 on 40 hosts, groups of one | 2826b930 | 9101 | 10.00; 2.32; 0.94 | 2,837; 10.44 |  | 0; 0 | 0; 0 |  | 24 | 1,535 | 0.3 | none |
|  |  | 9102 | 8.93; 2.15; 0.77 | 2,839; 10.44 |  | 0; 0 | 0; 0 |  | 23 | 1,574 | 0.1 | none |
|  |  | 9103 | 8.15; 2.03; 0.77 | 2,839; 10.44 |  | 0; 0 | 0; 0 |  | 23 | 1,626 | 0.0 | none |
| 400 on 40 hosts, groups of one | 2ba58652 | 9101 | 10.68; 2.56; 1.00 | 3,107; 10.44 | 5,568; 14.80 | 0; 0 | 0; 0 |  | 26 | 1,535 | 2.8 | none |
|  |  | 9102 | 9.25; 2.26; 0.83 | 3,107; 10.44 | 5,734; 15.10 | 0; 0 | 0; 0 |  | 23 | 1,574 | 0.0 | none |
|  |  | 9103 | 10.03; 2.50; 0.91 | 3,108; 10.44 | 5,749; 15.21 | 0; 0 | 0; 0 |  | 25 | 1,626 | 0.4 | none |
| 4,000, host returns | 2ba58652 | 9101 | 15.64; 5.74; 2.17 | 144; 0.20 | 170; 0.33 | 90,786; 111 | 17,364; 153 | 10,444 | 4,764 | 36 | 4.3 | P4, P7 |
|  |  | 9102 | 15.22; 5.34; 2.11 | 150; 0.21 | 180; 0.33 | 23,763; 356 | 6,480; 50 | 7,347 | 3,063 | 50 | 0.2 | P4, P7 |
|  |  | 9103 | 15.28; 5.61; 2.00 | 152; 0.21 | 175; 0.33 | 19,498; 50 | 4,689; 0 | 6,243 | 3,460 | 102 | 0.3 | P4, P7 |

- **The load was not the same at each size.** We sized two drills with `--turbines`, and noticed only afterwards that it scales the operators too. So 400 had 16 operators and
  80 setpoints a second, and 4,000 had 160 and 800. We had meant 40 and 200. The published figures for those sizes are therefore from the second series, below.
- **The machine grew faster from round to round,** by 15 to 25% for both builds in the calm drills on three hosts. That is most of each range. Within a round, groups took 0.24 to 0.25 of the release's controller cores at 1,000 turbines.
- **Groups of one cost more than the release:** 1.07, 1.04 and 1.23 times its cores in the three rounds, 9% more bytes, and a fifth more memory. The smaller runs above did not show that.
- **At 4,000** the hypervisor withheld almost nothing in two runs, so it is not the cause. We did not keep the records, and have not traced the stops.

The second series had 40 operators and 200 setpoints a second at every size, on another VM of the same kind.

| Drill | Build | Seed | Cores: controllers, plant, gateways | Bytes, datagrams | Their peaks | Unserved per million, longest gap | Stops, latched | Rejoin, p99, ms | In effect, p99, ms | Setpoints saved | Withheld, s | Broken |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 400, calm | 2826b930 | 9201 | 6.93; 1.00; 0.95 | 1,523; 1.54 |  | 0; 0 | 0; 0 |  | 28 | 1,580 | 4.4 | none |
|  |  | 9202 | 6.39; 0.93; 0.84 | 1,525; 1.53 |  | 0; 0 | 0; 0 |  | 25 | 1,572 | 0.1 | none |
|  |  | 9203 | 5.99; 0.84; 0.78 | 1,524; 1.52 |  | 0; 0 | 0; 0 |  | 24 | 1,573 | 0.0 | none |
| 400, calm | 2ba58652 | 9201 | 2.18; 0.57; 1.01 | 166; 0.26 | 221; 0.38 | 0; 0 | 0; 0 |  | 27 | 1,580 | 1.3 | none |
|  |  | 9202 | 1.88; 0.49; 0.88 | 165; 0.26 | 231; 0.37 | 0; 0 | 0; 0 |  | 25 | 1,572 | 0.1 | none |
|  |  | 9203 | 1.64; 0.44; 0.84 | 165; 0.26 | 236; 0.37 | 0; 0 | 0; 0 |  | 25 | 1,573 | 0.0 | none |
| 2,000, host returns | 2ba58652 | 9201 | 8.99; 2.85; 2.01 | 167; 0.24 | 215; 0.36 | 92; 1 | 0; 0 | 307 | 300 | 1,553 | 11.7 | P7 |
|  |  | 9202 | 8.29; 2.71; 1.93 | 171; 0.24 | 225; 0.37 | 31; 1 | 0; 0 | 260 | 139 | 1,584 | 1.0 | none |
|  |  | 9203 | 8.27; 2.64; 1.91 | 170; 0.24 | 213; 0.36 | 0; 0 | 0; 0 | 327 | 92 | 1,572 | 0.9 | none |
| 3,000, host returns | 2ba58652 | 9201 | 12.40; 4.24; 2.31 | 158; 0.22 | 199; 0.34 | 105; 1 | 0; 0 | 591 | 1,199 | 924 | 1.4 | none |
|  |  | 9202 | 13.03; 4.43; 2.20 | 156; 0.22 | 202; 0.34 | 5,266; 13 | 850; 0 | 624 | 1,177 | 774 | 11.7 | P4 |
|  |  | 9203 | 13.10; 4.48; 2.23 | 163; 0.23 | 193; 0.34 | 3,249; 9 | 350; 0 | 1,632 | 1,519 | 771 | 9.2 | P4, P7 |
| 4,000, host returns | 2ba58652 | 9201 | 15.71; 6.20; 2.56 | 150; 0.20 | 174; 0.31 | 308,866; 1,169 | 38,303; 1,015 | 10,003 | 675 | 4 | 4.0 | P4, P7 |
|  |  | 9202 | 15.74; 6.33; 2.48 | 149; 0.20 | 173; 0.32 | 257,022; 1,482 | 48,936; 1,152 | 10,666 | 3,135 | 57 | 2.5 | P4, P7 |
|  |  | 9203 | 15.90; 6.37; 2.46 | 145; 0.20 | 171; 0.32 | 278,621; 1,000 | 29,433; 944 | 10,370 | 3,611 | 45 | 3.3 | P4, P7 |

- **400 turbines miss their target of 1.6 cores under the full load,** though they met it in the first series. Load and machine both differ, so we cannot say which matters more. The release took 14% more here too.
- **4,000 did worse here, with a quarter of the load.** The plant was late in 37,000 to 57,000 turbine-cycles of each run, against at most 452 before. So the operators were not the main cause, and we suspect the machine's speed.
- **Orders fail before control does.** At 3,000, the run with no stop saved only 60% of its setpoints.

## A quota that was too small

The first drill of groups, whose rows were still whole, left about the last dozen turbines of each group held for good. A lane let a controller send 64 kB in a cycle, as it had a replica,
and always dropped the same tail. The quota and the outbox now grow with the group.
