# What a turbine-cycle costs, and how it was cut by a third

**Problem.** With the two-hop cycle and lanes, 400 turbines took more CPU than 793f886a: 8.3 cores against 7.4. With 1,000
turbines and one server dead, 2,320 to 46,470 cycles per million went unserved.

## The roofline

A turbine-cycle has three wakes, 10.6 frames of about 2,800 bytes, and no sync unless there is an order. We priced a wake with
50 empty processes on one core of the AMD EPYC VM, woken by futex every 10 ms, while compilers kept the other cores busy:

| A wake that touches | µs | with a prefetch of each page |
|---|---|---|
| nothing | 13.6; 15.3 | |
| 32 pages, one line of each | 27.1 | 17.2 |
| 32 pages, 16 lines of each | 41.7 | 37.6 |
| 8 pages, all of each | 22.8 | 21.3 |

So a switch costs 14 µs, a page 0.4, and a cache line 12 to 28 ns. Our replica touched 33 pages and some 550 lines, and took
60 µs with its share of the lane. The switches alone would take 8.4 cores for 2,000 turbines. To fit those in the 22 cores
that one machine has for replicas, a wake would have to cost under 30 µs.

## What each change gave

These are drills of 100 turbines in stations of 50, for 3 s on eight cores of that busy machine. Each pair ran in turn, and
different pairs cannot be compared. Up to 2.4 s of CPU was withheld from a drill.

| Change | Controller cores before | After | Kept |
|---|---|---|---|
| Blobs and lists that leave their room alone | 1.76; 1.83 | 1.79; 1.86 | yes, see below |
| Batches of 25, frames as differences, and no reading of `/proc` | 1.79; 1.86 | 1.58; 1.65 | yes |
| A replica prefetches its pages | 1.58; 1.65 | 1.48; 1.57 | yes |
| A lane prefetches its mailboxes | 1.48; 1.57 | 1.40; 1.60 | yes, though within the noise |
| One address for all replicas' code | 1.35; 1.37 | 1.16; 1.16 | yes |

- **Batches.** Each lane used to get its share of every phase, to even out its work. A station's 50 samples then went to ten or
  twenty lanes on each host, and hardly packed. Datagrams fell from 3.8 to 1.5 a turbine-cycle, together with the next change.
- **Differences.** Bytes fell from 2,800 to 1,490. Header compression by shared state would save more, but a lost datagram
  would then matter to the next. A general compressor cannot tell cheaply whether one more frame fits.
- **`/proc`.** Each replica read its time on the run queue five times a second, which was a twentieth of the profile. The
  lane's call gives the same figure for nothing.
- **Addresses.** With one address the branch predictor and the cache of decoded instructions stay warm from replica to
  replica. That is our explanation, since the VM has no counters. The price is that stacks and heaps are not randomized.
- **Unused room** first gained nothing, because GCC clears a whole aggregate that is made with braces. We did not measure it
  alone again once that was mended.
- **Second copies** ran for 30 s after about every other start. The stale frames of a handshake looked like lost ones.

Together, in turn with 793f886a on a quiet machine, 400 turbines on three hosts went from 1.1 times its CPU to 0.67.
[The later runs](../docs/performance.md) gave 0.78.

Before the changes to start-up, we took turns with 793f886a on a quiet machine. The drills lasted 5 or 6 s, and at most 1.8 s was withheld:

| | 793f886a | Then |
|---|---|---|
| Cores for 400 turbines on 3 hosts | 8.1; 7.6; 7.3 | 5.3; 5.3; 4.8 |
| … in stations | | 4.3; 4.6; 3.9 |
| … on 40 hosts | 8.0; 7.7; 7.2 | 8.0; 8.1; 7.2 |
| Unserved per million: 1,000 in stations, one server dead | | 17; 0; 0 |
| … and as it returns with empty disks | | 0; 0; 0 |

The later figures are from a slower machine and from newer code, so we ran that build in turn with 41a30fe5. On a busy machine,
1,000 turbines failed to start in two drills of three with either. In the third, a dead server cost 1,951 per million and 122 stops with
the earlier build, and 28,337 and 1,248 with the later. We later found [a cause of such failures in the drill itself](drills-under-steal.md), and no regression on a quiet machine.

## What went wrong

- A batch of 25 on a slow core kept the lowest turbines waiting, and so defeated shedding. A batch now lasts at most two slots.
- The guardian would have taken every full batch for a stall. The lane now extends its deadline by what the batch needs.
- 1,000 turbines never started on [separate servers](separate-servers.md). A cold replica sent to four distant peers in every
  cycle, and at its own time, so start-up needed ten times the datagrams of service. It also left the units 6 to 10 ms apart,
  because a short step fell behind by one trip at each link. In the simulator, with 200 turbines and 2.5 ms of jitter, the skew
  was 11 to 14 ms. Stepping to the middle of a reading gave 8 to 9, since the latest of many wide readings is mostly error.
  Averaging all near readings gave 11 to 16 and never settled. Averaging only the wide ones, and keeping that time, gives 2.0.
- A turbine sent again, in every cycle, all that a late vote lacked. One slow server so drew eight times its traffic, and took
  the others down. A vote that is over four cycles old now earns no backlog.
- The outside audit once saw a stopped turbine shown as commanded. By the records, a replica was paused between making a report
  and sealing it, so that it looked new. Such a report is now dropped.
- One simulated test failed with the first form of that fix, and passes with the last. That is luck.
  With a bound of 250 µs, one host dead and another paused for 60 ms, the last replica becomes unsure once in 16 seeds, before
  these changes as after them. It errs to silence, and the unit has no majority then in any case.

## The array's time stays on each host

A replica's four distant peers were on random lanes of other hosts, so their frames hardly packed. A host of 1,000 cold replicas
sends 133,000 of them a second. With stations, the tours that choose those peers now finish with one host before they go on to the
next, and under 60 of 12,000 links cross the network. Hosts are still joined by every unit. A site without stations keeps its
links, because the keyrings that 793f886a stored have keys for no others.

In drills of 200 turbines in stations, datagrams fell from 1.6 to 1.4 a turbine-cycle, loopback included.
We guessed that these frames kept 1,000 turbines from starting on separate servers, but [they still did not](separate-servers.md#the-third-series).

- Narrow and wide readings now meet in one cold clock. It follows the latest of the narrow ones and averaged the wide ones, so
  each error of an average that pointed forward was copied by the whole host. Once the simulator gave a host a loopback, 60
  turbines with 2.5 ms of jitter ended their start 2.8 ms apart. A clock now goes by the majority of its distant readings: if
  those are narrow it takes from a wide one only what that proves, and if they are wide it averages all. Twelve runs of 100
  turbines, with and without stations, then gave 1.2 to 1.9 ms.
- Two drills of three on a busy machine began with a skew of over 3 ms. In the one that we read, a few units were behind the rest. A clock counted as settled while
  it was within the bound of 4 ms, and then kept its own time. It must now be within a slot, and steps if a running clock proves it
  wrong. Four drills gave 0.14 to 0.17 ms, though on a calmer machine.
- A station wakes together the turbines that are within 1.5 slots, where it was half a slot. We did not measure that by itself.

We did not give a station one clock. Its turbines would then share a fault, and the design gives each its own.

### What that broke

We simulated 140 drawn scenarios with stations: growth, retirement, spares, drains, wrong clocks, and power cuts with hosts late or slow.
Each ran with these changes, without them, and with every sample 1.5 slots late. None broke a promise. But each change had a fault.

**New hosts drifted away.** "Hosts are still joined by every unit" is true only of a first placement. A stage's new hosts take mostly its new
turbines, and the median of four readings drops the one link by which a tour leaves a host. These are simulated skews across the array, after
the new hosts had run 100 ppm fast for 17 s:

| Turbines on hosts | Added | Peers on their own host | Now |
|---|---|---|---|
| 40 on 3 | 40 on 3 | 1,356 µs | 31 µs |
| 40 on 3 | 32 on 3 | 702 µs | 27 µs |
| 120 on 3 | 60 on 3 | 159 µs | 29 µs |
| 300 on 3 | 200 on 2 | 89 µs | the same links |

So a site goes back to peers on other hosts while one unit is wholly on hosts from before some stage, and another wholly on later ones.
Such a site loses the saving in datagrams. A few more links would not do, since the median drops each.

**Hosts began a trip apart.** A cold clock went only as far as a wide reading proved, even towards a clock that was a second ahead. It now takes the
middle of a reading that is surely beyond the bound. These are 60 simulated turbines in stations, with six seeds each:

| Trips | Averaging wide readings | Going by the majority | Now |
|---|---|---|---|
| 1.9 to 2.0 ms | 0.11 to 0.15 ms | 0.15 to 1.37 ms | 0.12 to 0.15 ms |
| 0.6 to 3.1 ms | 1.3 to 1.7 ms | 1.2 to 1.9 ms | 1.5 to 1.8 ms |

With 100 turbines, the second row is 1.5 to 2.1, 1.4 to 1.7 and 1.4 to 1.7 ms. So going by the majority gains little, and we could not repeat the 2.8 ms.

**One lagging clock slowed its station's watchdogs.** A sample is late after two slots, so a wait of 1.5 left half a slot for all the station's work, and
the watchdog does not count a late cycle among its four. The wait is now 1.75 slots less the measured work, from half a slot to 1.5.
We drilled one station of 80 turbines on two cores, with cycles of 50 ms and no synchronization. One turbine's clock was put back by 1.35 ms, and every host was killed.

| Three alternate runs | Cycles to the last stop | Late or absent samples | CPU withheld from the machine |
|---|---|---|---|
| a fixed wait, and no clock put back | 16, 8, 5 | 3,609, 750, 70 | 8.5, 3.6, 0.2 s |
| a fixed wait | 16, 16, 16 | 4,334, 2,873, 2,563 | 8.8, 1.1, 1.3 s |
| now | 10, 4, 6 | 988, 95, 913 | 5.0, 0.1, 6.5 s |

A station of 50 showed no clear difference. One of 150 took 16 cycles either way, since the plant's work alone was three slots of each cycle there.
We have not measured what the shorter wait costs in datagrams on a jittery network, and the simulator still wakes each turbine by itself.

## What is left

A wake now costs about 38 µs: 12 in the lane, 9 in the switch, 5 to fetch pages, 4 for the checksum, and 8 for all the protocol.
One machine therefore carries about 1,100 turbines in stations, and **2,000 is missed**. At 1,300, two drills of three did not
start. Replicas as threads of one process would fit, but the brief asks for processes.
