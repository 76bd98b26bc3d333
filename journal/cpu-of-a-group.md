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

## A quota that was too small

The first drill of groups, whose rows were still whole, left about the last dozen turbines of each group held for good. A lane let a controller send 64 kB in a cycle, as it had a replica,
and always dropped the same tail. The quota and the outbox now grow with the group.
