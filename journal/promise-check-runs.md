# Runs of the promise check

The first 43 runs, at e275f5e0, are in the last column of [PROMISES.md](../tests/system/PROMISES.md). Twenty of them broke a promise.

The runs below were made while the bugs of that audit were being fixed, by someone who wrote none of the fixes. Every run with a new seed is listed.
`audit.py` had 16 turbines (seed 9092 had 24), 8 hosts and a spare, and 40 to 100 s of faults. Each run had three or four cores
of a busy 32-core VM. Some commits lie in the middle of the work, so a later row may show a fix that an earlier one lacks.

## Random load and faults: `audit.py`

| Commit | Seeds, and mixes | Result |
|---|---|---|
| e275f5e0 | 9001 all; 9005 disks | held |
| 19e5c1d6, format 11 alone | 9021 all; 9022, 9024 units; 9023 gateways | **broken** in each, by bugs that were then still open: S1 three times, X4 twice, O6 once |
| 0e9dd2d3 | 9032, 9033, 9038 all; 9036 single; 9037 disks | held |
| | 9034 disks | **P8 broken**: [NEW-1](bugs/new-1.md) |
| | 9035 disks | **O6 broken**: KNOWN-1, then still open |
| 716940f7 | 9042 all | held, but for a 400 to keyed restarts without `known_stops`. That is the new interface, and the clients were ported |
| 68cac5cc | 9044 disks; 9045 gateways | held |
| | 9043 gateways | **L2 broken**: [NEW-2](bugs/new-2.md). Also false alarms 1 and 2, below |
| 10c620f8 | 9061, 9063 units; 9064 all | held |
| | 9062 all | **L2 flagged**: a lock came back with an older disk of the plant. Also false alarm 3 |
| 180c208c | 9072 all | **L2 flagged**: a gateway that was cut off listed, for 2 s, a lock whose outcome had been `unknown` and which the other had since removed |
| 24476e51 | 9082 all; 9083 units; 9084 disks; 9085 gateways | held |
| 82d56edd | 9092, 9093 all; 9094 disks | held |
| 75367b59 | 9102 all; 9103 units | held, after false alarm 4 in 9102 |

L2's conditions allow the two cases that were only flagged. The judge does not excuse them, so it can flag them again.

The judge was changed for four false alarms. Those records were then judged again, and not run again.

1. P3: it compared a start cycle with an earlier cycle of the same number, from before a blackout that took the plant's disk. P1 assumes that disk.
2. O7: a result that is `saved` with a `reason` now means that only the stop was. The judge demands instead that a refused limit never shows.
3. P3 and S3: it dated the cycles after a leap an hour late.
4. C5: where only a stop was saved, and not its values, the trail says `partial`. The judge now demands that word there.

A second reader then narrowed 1, 2 and 4: the cycle number must really have come again, and only a stop may be saved in part.
The runs from seed 20101 on were judged so.

It also became stricter. A keyed stop's values may not apply twice, a removed account's tokens must end, and a site has not recovered
while a turbine awaits its locks. Under `--forge`, with seeds 9072 and 9092, every check that had something to forge noticed it.

## Sequences of steps: `trials.py`

The trials check 18 promises that the list marks "not checked": O10 to O13, L4, L5, C4, C8 to C10, C12, C13, M2, G4, G8, G9, G12 and T4.
They also check more of P6, P8, P12, O2, L1, L2, A7, C1 to C3 and C7. Whatever a row does not name held.

| Commit | Seeds | Broken |
|---|---|---|
| e275f5e0 | 9001 to 9004 | in all four C12 (ACCESS-1), O2 (KNOWN-15), P6 (KNOWN-3) and P12 (SIM-2); P8 in two (CORE-12); G8 in one (SITE-6) |
| 19e5c1d6 | 9011 | C12, O2, P12 and G8, as above |
| 0e9dd2d3 | 9031 | O2 (KNOWN-15) |
| 716940f7 | 9041 | P8 in two trials (NEW-1) |
| 68cac5cc | 9041, 9051 to 9055; P8 only | none |
| 180c208c | 9071 | L2 (NEW-2). One trial of G8 was not set up: its backup came before the turbines' locks were confirmed |
| 24476e51 | 9081 | L2 (NEW-2) |
| 82d56edd | 9091 | L2 (NEW-2) |
| 75367b59 | 9101 | L2 (NEW-2) |

One trial of P8 was added after 0e9dd2d3, and the two of L2 after 68cac5cc. Both of those hold at e275f5e0.

## The last round, from seed 20101

Every run is listed. The machine's load was 45 to 140 on 32 cores. `audit.py` had 70 s of faults, and 16 turbines on four cores
(two up to seed 20104), or from seed 20146 on 12 turbines on three. "(3)" means three gateways.

| Commit | Seeds, and mixes | Result |
|---|---|---|
| eb6cd236 | 20112 power (3); 20113 all (3); 20115 single; 20116 disks; 20117 gateways; 20118 power; 20119 clocks (3); 20124 service; 20125 service (3) | held |
| | 20101 all; 20103 clocks | **P4 broken** once in each: most turbines missed up to six cycles together, with no fault. The plant was late too, but no stall was seen. Untraced, and only on two cores; it looks like [NOISE-3](bugs/noise-3.md) |
| | 20102 power; 20111 clocks; 20114 units | **L2 broken**: gateways that had missed an unlock listed or restored the lock. It looks like NEW-2 and NEW-11, then open |
| | 20104 gateways (3) | false alarm 5, below |
| | 20110 power | **E1 broken**: [NEW-26](bugs/new-26.md). E1's forgery went unnoticed, as its row was already a breach |
| | 20130 all, with 400 turbines on 40 hosts, all cores and 60 s of faults; the load rose from 52 to 118 | **L2 broken**: [NEW-34](bugs/new-34.md). All else held |
| 1b99400e | 20132 clocks; 20135 units; 20136 service; 20137 disks; 20138 all | held |
| | 20131 power | **P3 broken**, and with it O7 and S1: [NEW-35](bugs/new-35.md). L2 flagged in one reading |
| | 20133 all; 20134 gateways (3) | **L2 flagged**: a lock whose outcome had been `unknown` came back, for good in one and for one reading in the other |
| 03ebe0ef | 20146 service; 20147 all; 20148 units; 20149 clocks; 20151 service (3); 20153, 20157 late | held |
| | 20150 power | **L2 flagged**, as in 20133 |
| ee66df0a | 20158 all; 20159 gateways (3); 20160 power; 20161 units; 20162 late; 20163 gateways | held |
| 38727ff4 | 20169 all; 20170 units; 20171 single; 20172 clocks | held |

Under `--forge`, with seeds 20101 and 20169, every check that had something to forge noticed it. In 20102 and 20103 the hosts' clocks and
disks were not yet affected, because the controller is linked statically. Seed 20156 was not used.

5. A7, C2 and C3 took `saved` to mean every gateway's disk. With three or more, they now leave out a third that is cut off from the link.

The trials now also check S4, S5, X2, X6, X8, E4, A4 to A6, A8, A9, C11, M3 to M5, G5 to G7, G10, G11, G13 and the doctor of T6.
The judge holds answers against `openapi.json` (T8). Each run took some of the trials, and whatever a row does not name held.

| Commit | Seeds | Broken |
|---|---|---|
| eb6cd236 | 20105 to 20109, 20120 to 20123 and 20126 to 20129: every trial of the time | L2 (NEW-2); X1 ([NEW-24](bugs/new-24.md), [NEW-25](bugs/new-24.md)); E1 (NEW-26; its control, 20122, held); G9 ([NEW-28](bugs/new-28.md)). In 20105 and 20106, mistakes in new trials left four not set up, and one with no hung disk |
| 1b99400e | 20139 to 20145 | L2 (NEW-34; 20139 was not set up); P3 (NEW-35) |
| 03ebe0ef | 20152, 20154, 20155 | L2 (NEW-2) |
| ee66df0a | 20164 | G9 (NEW-28) |
| 06667c9a | 20165 to 20168 | NEW-26, NEW-28, NEW-34 and NEW-35. **G4**: one turbine missed cycles during one drain, untraced; 32 more drains missed none. One trial of G9 was not set up: a turbine with seven locks on record goes on awaiting them |
| 38727ff4 | 20173, 20174: the export limit with growth and failing gateways, the drain, and seven locks | none; NEW-24 and NEW-25 are fixed |

## After the last fixes, from seed 20301

Every run is listed. The machine's load was 35 to 115. `audit.py` had 60 s of faults, and 12 turbines on three cores.

| Commit | Seeds, and mixes | Result |
|---|---|---|
| af2f5f0d | 20301 all; 20303 disks; 20304 gateways (3) | held |
| | 20302 power | **O7 flagged**: false alarm 6, below |
| 8b97e7c8 | 20305 units; 20306 service; 20307 clocks; 20308 late; 20309 single | held |
| | 20310 all, with 400 turbines on 40 hosts and all cores; the load rose to 130 | **L2 broken** for under 0.2 s at one turbine: [NEW-51](bugs/new-51.md). All else held |
| 40b54bc4 | 20353 power | held |
| 771f49d6 | 20356 all; 20357 service; each on four cores, from a load of 8 | held |

6. O7: a keyed repeat rightly got its first answer, from before every disk of the unit and the plant went back. The judge read its
   `previous` as news of the new generation, whose cycles had the same numbers. It now dates a repeated answer by its first arrival.
   That record was judged again, and not run again.

Under `--forge`, with seed 20301, every check that had something to forge noticed it. With 20302 X1's did not, since all its windows were
excused. Those no longer count as checked. A new check of O3 demands that a conflict be real if the request named the present generation. It held 4,594 times.

| Commit | Seeds of `trials.py` | Broken |
|---|---|---|
| af2f5f0d, and from 20325 on 8b97e7c8 | 20311 to 20352: each of the 83 trials once | none, and all were set up |
| 40b54bc4 | 20354, 20355: five trials of growth and locks | none |

The 21 scripts of the first audit's worst bugs ran unchanged, and none showed: SIM-1, SIM-2, CORE-1 to CORE-3, CORE-12, KNOWN-1, KNOWN-2, KNOWN-15,
ORDERS-3, ORDERS-4, ORDERS-12, ACCESS-1, ACCESS-2, ACCESS-4 and ACCESS-5 at af2f5f0d, and FARM-2 and KNOWN-14 at 8b97e7c8. Nor did CORE-12 and KNOWN-14 at 40b54bc4.

## From seed 30101, at 8d53ff1d

Every run is listed. The machine's load was 30 to 200. `audit.py` had 80 s of faults, and 12 turbines on three cores. The judge was not changed.

| Seeds, and mixes | Result |
|---|---|
| 30101 all; 30102 power (3); 30103, 30134 disks; 30104 gateways (3); 30105 units; 30106 service (3); 30108 late (3); 30109 single; 30112, 30136 all (3); 30113 power; 30114, 30135 gateways; 30116 clocks (3); 30117 units (3); 30132 service; 30133 late | held |
| 30107 clocks; 30137 power | **L2 broken**: a lock that had once been restored came back after its unlock (NEW-99), or was listed for 3 s by a gateway that was apart (NEW-41) |
| 30110 disks (3); 30131 power (3) | **L2 broken** in one reading, at a gateway that was catching up (NEW-51) |
| 30111 power | **C5 broken** (NEW-91) |
| 30115 all | **G2 flagged**: two old disks blocked a unit as `disks_disagree`, which the faults' engineer never forces |
| 30131, again | **G2 flagged**: two of the last orders were applied, but `unknown`. Others took up to 0.8 s, so the machine's disk seems to have been slow. Untraced |
| 30118 all, with 400 turbines on eight cores | not set up: it did not start in 40 s |
| 30119 all, with 160 turbines on eight cores and 60 s of faults | held |

Under `--forge`, with seed 30101, every check that had something to forge noticed it. The records of 30101 to 30115 were also read more strictly:
O1 and O2 with no excuse for lost disks, one set of values for each revision, and the trail's outcome of every order. That found **C5 broken** in each (NEW-104).

| Seeds of `trials.py` | Broken |
|---|---|
| 30120: each of the 83 earlier trials | none. M4 was not set up, and held with 30128 |
| 30121 to 30127: the new trials, while they were written | T7 once, with two dead hosts, on two cores that also ran a site of 48 turbines. Alone it held twice. Mistakes in the trials left several not set up |
| 30128: P13 and P14 | **P14**: a law that hangs at many turbines stops the others (NEW-103) |
| 30140 to 30142: T2, T3, T5, T7, and two of P14 | **T7**: a host that only the gateways hear counts as up (NEW-113) |

By hand: records that builds of formats 8 and 9 had simulated pass `tidal check`, and export to the same files as with those builds. Three
reports agree with their CSV files. Six scenarios give the same records with g++ and clang++, but **T3 is broken**: four of the campaign's
seeds 30101 to 30200 do not (NEW-81), and a drill can delete a folder that no run made (NEW-82).

### Where the judge excuses more than the list does

- O2 is not judged once two of a unit's disks are destroyed. Up to seed 60163 neither was O1, nor for a key once two gateways' were:
  in 30107 an order that had been saved was `refused` when it was repeated. Nor did P6 follow a stop through a blackout.
- P2, P3, P4, P6 and P8's pitch are not judged in a boot whose cycles were used again. Only P1 assumes the plant's disk.
- A fault counts as felt until its whole episode has healed. That widens the excuses of P4, P6, O8 and O9.
- C5 excuses the 150 ms before any one gateway's death, and not 20 ms before that of all. It reads only saved limits.
- L2 is not judged while a unit decides nothing. A gateway then lists a lock that is only being asked for, or whose unlock it has missed (NEW-201).

## From seed 40101, at eb6d9808

Every run is listed. The machine's load was 25 to 95. `audit.py` had 50 s of faults (70 s from seed 40125 on) and 12 turbines, mostly two sites on four cores.
The judge was not changed, and no client needed porting.

| Seeds, and mixes | Result |
|---|---|
| 40102 single; 40103 gateways (3); 40104, 40131 all; 40105 units (3); 40106 power; 40107 disks (3); 40108 service; 40109 clocks (3); 40111 all (3); 40112 units; 40113 power (3); 40114 disks; 40115 gateways; 40116 service (3); 40118 late (3); 40119 single (3); 40127 clocks | held |
| 40125 all, with 48 turbines; 40128 disks (3) and 40129 all (3), with 24 | held |
| 40110 late | **X4 broken**: after the units' disks went back to before the newest order, the limit stayed `unknown` at the lower share (NEW-135). It is the cost of [FARM-6](bugs/farm-6.md)'s fix |
| 40117 clocks | **P5 flagged** twice: false alarm 7, below |
| 40130 power (3) | **L2 flagged** in one reading: a gateway with an old disk listed a removed lock, unconfirmed, until the link was back. L2's conditions allow it |

7. P5: a replica whose oscillator has leapt 3 s dates its `unsure` 300 cycles ahead. The judge sorts events by cycle, so it paired that with
   the `sure` of a later start. In the order of the record each `sure` follows at once. The judge now pairs them so.

Under `--forge`, with seed 40104, every check that had something to forge noticed it. The faults' engineer now ends a `disks_disagree` block as the manual says,
by emptying the disks that were put back. No run above met that block. In one that was set up by hand, the unit then started with its newest setpoints.

| Seeds of `trials.py` | Broken |
|---|---|
| 40101: each of the 97 trials | none. Six were not set up: four of T7 lacked Prometheus, and in M4 and one of M5 the OPC UA client ended (since traced to [NEW-153](bugs/new-153.md)) |
| 40122: those four | none |
| 40120 (M4 only), 40121, 40123, 40124, 40126: those two | none, and all were set up |

## From seed 50101, at 781bd2db

Run by a developer, after all fixes but the undoing of NEW-135's. The judge was not changed.

| Seeds, and mixes | Result |
|---|---|
| 50101 all, with 400 turbines on 29 cores and 50 s of faults | **L2 broken**: a removed lock was listed while its turbine heard no command (NEW-152). The rest held |
| 50102 power; 50103 disks; 50104 gateways; 50105 service, with 12 turbines and 60 s | held |

## From seed 60101, at 6e06aa6a

Every run is listed. The machine's load was 25 to 105. `audit.py` had 12 turbines on two or three cores. The judge was not changed.
Two mixes are new. In `torn` a power cut keeps or loses each unsynced sector by itself, and takes new names. In `drift` an oscillator
runs up to 5% wrong, or goes back.

| Seeds, and mixes | Result |
|---|---|
| With 60 s of faults: 60101, 60110 (3) all; 60102 (3), 60111 power; 60103, 60112 (3) disks; 60113 gateways; 60105, 60114 (3) units; 60106 (3), 60115 clocks; 60107, 60116 (3) late; 60108 (3), 60117 service; 60109, 60118 (3) single; 60122, 60124 (3) torn | held |
| With 120 to 200 s: 60142 (3), 60160 gateways; 60153 disks; 60161 units (3); 60162 power (3); 60163 single | held |
| 60134 all; 60135 units (3); 60136 service. The previous release made the site, and each host and the plant drew that build or this one at every start | held. In 60127 to 60129 the wrong build made the site, which did not start |
| 60141 power, 300 s | **A7 broken**: a gateway that had not read its disk gave an empty logbook (NEW-196). **E2 broken** (NEW-197). **L2 broken** after both ledgers went back, which looks like NEW-46 or NEW-99 |
| 60104 gateways (3) | **L2 broken** after all three ledgers were damaged. It looks like NEW-99, whose script still shows it |
| 60154 torn (3), 120 s | **L2 broken** while the plant was cut off (NEW-152) |
| 60156 service, 120 s | **L2 broken** in single readings after a power cut, with every disk kept (NEW-198) |
| 60152 all (3), 300 s; 60144 clocks, 240 s | **L2 flagged**: gateways that were apart listed a lock whose outcome had been `unknown`, and one with an old disk a removed lock for one reading. L2's conditions allow both. In 60144 also false alarm 7 |
| 60143 torn, 120 s | **G2 flagged**: after the whole site had gone back, one disk from before that blocked its unit as `disks_disagree`. That is what [NEW-35](bugs/new-35.md)'s fix does, but the faults' engineer empties no single disk |
| 60123 (3), 60125, 60155 drift | **P5 flagged** 11 times: false alarm 8, below |

8. P5: a replica whose oscillator has gone back dates its `unsure` too early, by as much. Each time, its last command came before the leap.
   The judge now adds that step to the date. Those records were judged again, and not run again.

Under `--forge`, with seed 60101, every check that had something to forge noticed it. Every record was also read more strictly:

- O1 and O2 with no excuse for lost disks: **both broken** in 60141 and 60144, and O2 in 60143. Keyed repeats counted as new after both gateways' disks were harmed (NEW-116).
- The trail's order: **C6 broken** twice in 60144, at gateways that were starting (NEW-168).
- L2 while a unit is not heard to decide: in 14 of the 38 runs a gateway then listed a removed lock, unconfirmed, also with every disk kept (NEW-201).
- These held: P4 and O8 with each fault felt only until its own repair, the trail's entry, outcome and `before` for orders with a limit, one set of values
  for each revision, O10, and that `no_majority` and `not_locked` were true.

| Seeds of `trials.py` | Broken |
|---|---|
| 60120: each of the 97 earlier trials | **P14** (NEW-103). M4 was not set up, as its client ended, which looks like NEW-153. It held with 60130 to 60133, 60137 to 60140, 60146 and 60147 |
| 60121, 60126: ten new trials | **C6** (NEW-168; its control, 60148, held). A mistake in the trial of A9 failed it in 60121 |
| 60149 to 60151: five of those; 60157 to 60159: an eleventh, of the plant's oscillator | none |

The new trials check torn writes, drift, the trail's order, the categories of time (E3), a switch without a bump and a rollout's test (G10, T6),
the webhook's https and its week (A8, A9), and rolling to and from the real previous release, e275f5e0 (G6).
By hand: three simulated runs of that release pass `tidal check`, and export to the same files as with it. **A7 is broken** by a keyed repeat at a starting gateway (NEW-191).

## From seed 80101, at 4fcb81be

Every run is listed. The machine's load was 20 to 90. `audit.py` had 60 s of faults, and 12 turbines on three cores. The judge and the trials were not changed.

| Seeds, and mixes | Result |
|---|---|
| 80101, 80113 (3), 80149, 80154 (3) all; 80102 (3), 80112, 80148 (3) power; 80103, 80114 (3) disks; 80104 (3), 80115, 80150 (3) gateways; 80105, 80141 (3), 80155 units; 80106 (3), 80142, 80152 (3) service; 80107, 80143 (3) clocks; 80108 (3), 80144 late; 80145 (3), 80153 torn; 80110 (3), 80146 drift; 80111, 80147 (3) single | held |
| 80151 power | **X4 broken**: after the units' disks went back, both gateways showed `unknown`, and the turbines kept an older order's lower share ([NEW-135](bugs/new-135.md)) |
| 80109 torn | **L2 flagged** in one reading: a gateway that had been cut off during the unlock listed the lock, unconfirmed, just after it heard the unit again. A power cut had left that lock's outcome unknown, so L2's conditions allow it |

Under `--forge`, with seed 80101, every check that had something to forge noticed it. Four had nothing: one each of X1, E1, E2 and A1.

| Seeds of `trials.py` | Broken |
|---|---|
| 80120: each of the 108 trials | **G4**: 0.6 s after a drain's exit 0, the host led one unit, at a load of 76. A drained replica leads if no other can, so a stall may explain it. Untraced. **A4 flagged**: false alarm 9, below |
| 80121 to 80123: those two | **A4 flagged** in 80121: the same false alarm |
| 80130: 70 trials, of orders, outages, the site, watching and access | none |

All were set up, the one with the real previous release too.

9. A4: when the trial of a lost zone draws zone 0, it leaves that zone's spare running, and still demands `zone_lost`, which means every host.
   The site raises one `host_lost` for the three, as the previous release does. By hand, with the spare killed too, it raised only `zone_lost`.
   The trial can flag this again.

## From seed 90101, at dc4cf219

Every run is listed. The machine's load was 20 to 118, with up to 25% steal. `audit.py` had 70 or 110 s of faults, and 12 turbines on two cores.
Seeds 90101 to 90142 go through its eleven mixes in turn, with three gateways for even seeds. 90190 had 96 turbines. 37 of the 43 held.

| Seed, and mix | Result |
|---|---|
| 90113 power | **C5 broken**: [NEW-268](bugs/new-268.md) |
| 90119 late | **S3 broken**: [NEW-283](bugs/new-283.md) |
| 90135 power; 90141 late | **L2 broken**, which looks like [NEW-46](bugs/new-46.md) or [NEW-99](bugs/new-99.md); **X4 broken**, which looks like [NEW-135](bugs/new-135.md). Matched by their records only |
| 90110 drift; 90126 gateways | **L2 flagged** for a moment: at a gateway on an old disk, and for a lock that had got no answer. L2's conditions allow both |

Seeds 90401 to 90428 ran a wider recorder that is not kept here, with speed limits, parameters, the command line, moves, zones, flipped bits,
and the real previous release. 18 held.

| Seeds | Result |
|---|---|
| 90417 | **L2 broken**: [NEW-282](bugs/new-282.md) |
| 90407 | **P8 flagged** by the commanded pitch, while the blades stayed. That led to [NEW-266](bugs/new-266.md) |
| 90415, 90423, 90426 | **L2 flagged**, within its conditions |
| 90422 | **G1**: a flipped bit hit the heap's own data, and that replica aborted and was started again |
| 90424, with gateways of both builds | **T4 and X3 broken**: [NEW-264](bugs/new-264.md), [NEW-293](bugs/new-293.md). **L2 and E2 flagged, and not traced** |
| 90408, 90416 | An older gateway ran in format 11, which is forbidden ([NEW-234](bugs/new-234.md)). Nine promises were flagged, and not all traced |
| 90401 | Flagged for a request for which the check was not written |

Of 274 trials, with seeds 90201, 90204 and 90207, two broke G8, G9 and L5: [NEW-284](bugs/new-284.md). The earlier flags of A4 and G4 were the trials'
own faults ([NEW-240](bugs/new-240.md), [NEW-257](bugs/new-257.md)). Checked for the first time, and held: P1's second signature, C11's idle spare, the rest of E3, G10's torque,
and other bits than a limit's (P13).

At 48398405, seed 901 (disks) held. Seed 902 (power) flagged **L2** in one run of three: a gateway on an old disk, with its links cut,
listed a removed lock as unconfirmed for 7 s. That looks like [NEW-201](bugs/new-201.md).

## From seed 91101, at d2b8489b and 1eb32099

Every run is listed. The machine's load was 55 to 150, with up to 30% steal, so the checks of timing had few instances. `audit.py` had 12 turbines and 70 s of faults.
At d2b8489b, seeds 91101 to 91119 ran all eleven mixes, and 15 held. At 1eb32099, seeds 91121 to 91128 ran power, disks and gateways, and 5 held.

| Seed, and mix | Result |
|---|---|
| 91109 torn | **E1 broken**: [NEW-316](bugs/new-316.md) |
| 91107 clocks; 91109 torn; 91110 drift; 91108 late | **G2 broken**, and **O8** in the last. After gateways restarted, calls took 10 to over 20 s, and ledgers caught up for 26 to 41 s. **Not traced.** It hit several sites at the same moments, while eight shared ten cores, and did not show in 16 runs with two cores each. But a fault of the system is not ruled out |
| 91121 power; 91123 gateways | **L2 broken** after two or three ledgers were damaged. By their records alone, they look like [NEW-41](bugs/new-41.md) or [NEW-46](bugs/new-46.md), and [NEW-99](bugs/new-99.md) |
| 91128 disks | **L2 flagged** in one reading, like [NEW-201](bugs/new-201.md) |

Of the 108 trials at d2b8489b, with seed 91201, one broke L2, and held in eight repeats: probably [NEW-315](bugs/new-315.md). No trial ran at 1eb32099.

## From seed 92101, at c8dc40f6 to 251685bf

Every run is listed. The machine's load was 30 to 105, and more beside the two largest sites. The judge was not changed. Unless a row says otherwise, a site had
12 turbines, two cores of its own and 70 s of faults. Seeds 92112 to 92139, 92143 to 92157 and those from 92159 ran a wider recorder that is not kept here. With one build, it set the wall
clocks so that a period of energy ended in the run. Where a row says *meters*, a power cut also put each sector of the plant's meters back by up to 30 s, with 20 turbines.

| Commit | Seeds, and mixes | Result |
|---|---|---|
| c8dc40f6 | 92101, 92125 (3), 92129 all; 92102 (3), 92138 (3) clocks; 92103, 92112 (meters), 92116 (3) torn; 92105 late; 92106 (3), 92120 power; 92107, 92123 gateways; 92109 units; 92110 (3), 92128 service; 92111 single; 92119 drift (3); 92124 disks (3) | held |
| | 92104 drift (3); 92108 disks (3) | **P4 broken** once in each, by the machine: see below |
| | 92115 clocks, beside 16 busy loops | **E1 broken**: [NEW-320](bugs/new-320.md) |
| | 92114 gateways (3); 92126 power (3); 92127 units (3) | **E2 broken** after cycle numbers had come again, which looks like NEW-320. In 92114 also **L2**, after all three ledgers were damaged, which looks like [NEW-99](bugs/new-99.md). In 92126 also **L1**: [NEW-339](bugs/new-339.md) |
| | 92117 clocks | **E2 flagged**: a gateway started with its clock 90 s behind. As energy.md says, it kept that time for a minute. Its sum was right |
| | 92118 late (3) | **L2 flagged** for a second, at a gateway that was apart, for a lock whose outcome had been `unknown`. L2's conditions allow it |
| | 92122 torn (meters) | **G2 and X4 flagged**: units were blocked as `disks_disagree` after the whole site had gone back, as in 60143 |
| | 92131 late, beside 60 busy loops | **E1 flagged**, a false alarm: the turbines had run for some 30 s before the recorder first read their meters |
| | 92139 late, 50 s, with syncs of 2 s at both gateways | **C5 broken** ([NEW-268](bugs/new-268.md)), and **G2**: see below |
| a0f9e33f | 92140 all, with 400 turbines on ten cores | not set up: it did not start in 40 s |
| | 92141 all, with 200 turbines on ten cores and 80 s | **P4 broken** 1,919 times, also before any fault. The cores were overloaded: late replicas had waited on the run queue. All else held |
| | 92142 all, with 96 turbines on eight cores and 80 s | held |
| a40220a9 | 92146 all; 92147 gateways (3); 92148 disks; 92150 torn; 92151 units (3); 92152 late; 92153 service (3); 92154 drift; 92156 power (3); 92157 single | held |
| | 92143 power (meters) | **L2 flagged** for 0.7 s, at a gateway with a damaged ledger, for a lock whose outcome had been `unknown`. L2's conditions allow it |
| | 92144 torn (3, meters) | **P4 broken** by the machine. **X4 broken**, which looks like [NEW-135](bugs/new-135.md) |
| | 92149 clocks | **P4 broken** by the machine. **E2 flagged**, as in 92117 |
| 251685bf | 92158 all (3), with 140 turbines on ten cores; 92159 all; 92161 units; 92162 late (3); 92163 service | held |
| | 92160 torn (3) | **E2 broken** after cycle numbers had come again, which looks like NEW-320 |

Under `--forge`, with seed 92101, every check that had something to forge noticed it. P10's and E2's had nothing. E2 was judged in 42 runs, and flagged in seven.

In these runs the previous release made the site, in format 10, and each host and the plant drew a build at every later start. The clients sent only what both builds take.

| Gateways | Seeds, and mixes | Result |
|---|---|---|
| both new | 92132 gateways; 92133 all; at a40220a9, 92145 gateways (120 s) and 92155 all | held |
| | 92136 all, 150 s | **X3 and X5 broken**, which looks like [NEW-293](bugs/new-293.md), then open |
| one of each | 92130, 92137 (120 s) gateways; 92135 all, 150 s | **L2 broken** in the last two: [NEW-344](bugs/new-344.md). **X3 and X5** there too, as in 92136. **E2** in 92137: the builds do not fill each other's gaps ([FARM-15](bugs/farm-15.md)). The flags of O1, O2, O7, S1, P8 and L1, and of L2 in 92130, were at the older gateway, by the first of each that the judge printed. They were not matched to its bugs one by one |
| both old | 92134 gateways | O2, S1 and X5 broken, by the previous release |
| one of each | 92113 all; 92121 gateways | void, by a mistake in the recorder: units formed in format 11, and their hosts then drew the older build |

The flags that earlier runs left untraced:

- **P4 with no fault and no stall (20101, 20103).** The same showed four times here, and each time the machine was the cause. Every 120 s it ran slowly for about 60 ms, in all sites at once.
  A profile of one such moment lacked 40% of its timer samples on all ten cores, in pieces too short for the stall detector. That is [NOISE-3](bugs/noise-3.md). The earlier records are gone, so for them it is only likely.
- **G2 and O8 after gateways restarted (91107 to 91110).** Syncs of 2 s at the gateways give the same picture (92139): a ledger that catches up for over 26 s, and reports that take 15 to over 20 s.
  Busy loops on the site's cores did not (92115, 92131): it recovered within 6 s, though making an account took up to 14 s. So a slow shared disk is the likely cause. It did not show in any other run here.
- **L2 and E2 with gateways of both builds (90424).** Both showed again, as NEW-344 and as FARM-15's cost.

| Commit | Seed of `trials.py` | Broken |
|---|---|---|
| c8dc40f6 | 92201: each of the 108 trials | none, and all were set up |
| a40220a9 | 92202: the same | none, and all were set up |

Checked for the first time, by scripts that are not kept here:

- T5 for changes to several turbines, and restarts (92301, at c8dc40f6). 244 outcomes that the console gave while machines failed were all true.
- T1, in part (92302, at c8dc40f6). A drill and a simulation passed `tidal check`, and 125 of 130 harmed copies of their records did not: files were lost, cut, doubled, zeroed in part or given a flipped bit.
  Five passed. In three the end of the drill's own file was cut off, which records.md allows; the two that were looked at lost no request. In one that file was doubled, and one had another seed's whole records.
- A removed name that comes back (92303, 92304, at 251685bf). In 12 power cuts the renaming of damaged databases was undone, wholly or in part. Every revocation, logbook entry and lock stayed.

## Format 12, from seed 140801

By someone who wrote none of it. `promises_test.py` had 24 turbines, 8 hosts and a spare, 40 s of faults, and four cores of a
machine that was busy with builds. Twelve runs made 131,052 calls through 248 faults.

The judge was tightened first, since it still excused what P6 and C5 no longer assume: a stop that the plant lost, and an order whose
entry died with its gateway. It gained checks that no turbine is `unproven` needlessly, and that no status denies a lock. Three trials
had become easier when they were ported, and were restored: the planned stop, the growth under an unknown limit, and the seventh lock.

| Commit | Seeds, and mixes | Result |
|---|---|---|
| 570f460e | 140801 all; 140802 torn; 140803 gateways; 140804 units; 140805 power (3); 140806 disks; 140807 service; 140809 late (3); 140810 drift; 140811 single | held |
| | 140808 clocks | **P9 and O7 broken**, by the product |
| e57cbd8d | 140812 clocks | held |

In 140808 a blackout lost none of turbine 17's disks, and a paused gateway prolonged its hold. The unit took a limit of 156 kW, and then a stop
that came with one of 295 kW. Both gateways took that for a lost limit and objected, and the engineer's confirmation put 156 kW back over later
saved limits. 6166e1e2 mends that, with a test. It was written before this run was read, and 140812 does not show that it works, as the timing differs.
By reading, a case is left: a gateway that misses that stop objects after a second cold start within the same hold.

Under `--forge`, with 140801 and 140812, every check that had something to forge noticed it. C5's new part has no forgery of its own.

With seed 140850, 84 of the 115 trials ran, 66 at 570f460e and 18 at e57cbd8d. All held. The time ran out before those of laws, tools,
watching and OPC UA, `records_stay_under_their_cap…`, and three of the export limit: growth within it, its alarms, and a new turbine's start.

So nothing here checked P13, P14, S4, S6, X8, E2 to E4, A5, A6, A9, A10, C14, C15, M4, M5, G13, T1 to T3, T5, T7 or T9 to T12, and of A8 only
the restore. L6, P16, P17, X9 and G14 were checked only through other promises, and G14 only from format 11. No run had a bare keyed stop (O2).
Nothing after e57cbd8d was checked, and only one mix was repeated there.

## The two-hop cycle and two networks, from seed 160801

The cycle had been replaced, and the communication controller added. The list gained P18 to P20, N1 to N5 and G15. The audit gained two networks,
stations, the mixes `networks`, `redundant` and `planned`, and a check that one failure costs no cycle. Each run had 24 turbines (8 at CI's size) and
four cores, beside compilers and simulations. *Withheld* is the time that the hypervisor took from those cores, and a stall is one of over 5 ms.

| Commit | Seed | Mix | Networks | Turbines to a station | Seconds | Withheld | Stalls | Result |
|---|---|---|---|---|---|---|---|---|
| aa2e36bc | 160801 | networks | 2 | 6 | 45 | 5.8% | 171 | held |
| aa2e36bc | 160802 | redundant | 2 | 8 | 45 | 5.8% | 210 | held |
| aa2e36bc | 160803 | planned | 1 | 1 | 45 | 10.1% | 274 | held |
| aa2e36bc | 160804 | lanes | 1 | 1 | 45 | 8.5% | 281 | held |
| aa2e36bc | 160805 | all | 1 | 1 | 45 | 6.2% | 105 | held |
| aa2e36bc | 160806 | units | 2 | 6 | 90 | 2.3% | 168 | held |
| aa2e36bc | 160807 | service | 2 | 6 | 90 | 2.9% | 221 | held |
| aa2e36bc | 160808 | torn | 1 | 1 | 90 | 1.4% | 199 | held |
| aa2e36bc | 160809 | clocks | 2 | 6 | 90 | 0.3% | 31 | held |
| aa2e36bc | 160810 | late | 2 | 6 | 90 | 1.7% | 127 | held |
| aa2e36bc | 160811 | all, CI's size | 1 | 1 | 25 | 0.2% | 0 | held |
| aa2e36bc | 160812 | all, CI's size | 1 | 1 | 25 | 0.2% | 2 | held |
| 34cbdf42 | 160813 | redundant | 2 | 6 | 60 | 0.0% | 2 | held |
| 34cbdf42 | 160814 | planned | 2 | 6 | 60 | 0.1% | 9 | held |
| 34cbdf42 | 160815 | gateways, 3 gateways | 2 | 1 | 60 | 0.2% | 19 | held |
| 34cbdf42 | 160816 | power | 2 | 12 | 60 | 0.1% | 0 | held |
| 34cbdf42 | 160817 | disks | 1 | 4 | 60 | 0.1% | 0 | held |
| 34cbdf42 | 160818 | drift | 2 | 6 | 60 | 0.0% | 1 | held |
| 34cbdf42 | 160819 | single | 1 | 1 | 60 | 0.0% | 1 | held |
| 34cbdf42 | 160820 | lanes | 2 | 6 | 60 | 0.2% | 1 | held |
| 3d555ccc | 160821 | networks | 2 | 24 | 60 | 0.0% | 1 | held |
| 34cbdf42 | 160822 | all | 2 | 6 | 60 | 0.0% | 5 | held |
| 3d555ccc | 160823 | service | 1 | 1 | 60 | 0.1% | 14 | held |
| 3d555ccc | 160824 | planned | 1 | 1 | 60 | 0.1% | 0 | held |
| 3d555ccc | 160825 | clocks | 1 | 1 | 60 | 0.0% | 0 | held |
| 3d555ccc | 160826 | torn | 2 | 6 | 60 | 0.1% | 16 | held |
| 3d555ccc | 160827 | units | 1 | 1 | 60 | 0.1% | 21 | held |
| 3d555ccc | 160828 | late, 3 gateways | 1 | 1 | 60 | 0.2% | 1 | held |
| 3d555ccc | 160829 | redundant | 2 | 1 | 60 | 0.2% | 41 | held |
| 3d555ccc | 160830 | drift | 1 | 1 | 60 | 0.1% | 18 | held |
| 3d555ccc | 160831 | power | 1 | 1 | 60 | 0.0% | 0 | **L1 reported** |
| 3d555ccc | 160832 | networks | 2 | 6 | 60 | 0.0% | 8 | held |
| 3d555ccc | 160833 | disks | 2 | 1 | 60 | 0.0% | 8 | held |

160813, 160814, 160820 and 160821 were each started twice: the first time, the audit died of a mistake in its own script and judged nothing.
Under `--forge`, with 160802, every check that had something to forge noticed it.

**160831 failed, and the fault seems to be the judge's.** A blackout brought back old disks for turbine 14's unit and the plant, and then gateway 1
came back with an old disk too. For 2 s it listed an earlier lock and not the saved one. The unit was held, the turbine stayed stopped, and all 13
readings said `locks_unknown`, as L1 allows since format 12. Gateway 0 showed the lock, and the engineer's confirmation took it again.
But `locks_are_listed` did not read `locks_unknown`. [It does now](flaky-tests.md), and passes this record.

**One failure.** 160813, 160814, 160819 and 160824 missed no cycle at all, in 714,540 commands. 160802 and 160803 missed 7 and 12, one at a time, and each
during a stall. The judge excused those, and found no others in 160829.

**Trials.** All 117 ran at 34cbdf42 with seed 160850, and 0.1% of the machine's CPU withheld. To save time each had two cores, not four. 114 held.

- `a_law_that_hangs_at_many_turbines_stops_no_other` **broke**: a sound turbine rode through two stops. Two cores seem too few for its 144 replicas.
  That turbine had had three stops before any law hung, and on two cores the control, in which no law hangs, broke in one run of two.
  On four cores it held with seeds 160850, 160851 and 160852.
- The two trials of OPC UA were not set up, because the programs had been copied without the bridge's folder. At 3d555ccc both held. M4 was first cut
  short after a minute on one core, with no verdict.

**Not checked here:** P20, N2, N4 and N5; of P19, forgery and the restart after a hang; and A10, C14, C15, E2, S6, T1 and T9 to T12.
N1, N3, G15, L6, P16, P17, X9 and G14 were checked only through other promises. G15 was tried at random moments, not in every cycle of a move, and
never with the spare failing. Nothing after 3d555ccc was checked, which leaves out c05380bf's change to the ride-through.

## Libraries and real turbines, from seed 190801

By someone who wrote none of it. The list gained D1 to D7 and R1 to R8. No run showed a double command, a differing hash, a lost order
or a driven locked turbine. **But the check is far from whole:** the hypervisor withheld 25 to 50% of the CPU throughout the runs at 89e11805,
400 turbines did not start, over half of the trials did not run, and nothing after 89e11805 was checked.

Each audit had four cores beside compilers, 50 s of faults, and 24 turbines unless its row says otherwise. A stall is one of over 5 ms.
a543893d and eaaa2fcb were later rebased, as a52be489 and 619d0d03.

| Commit | Seed | Mix | Networks | Turbines to a station | Stalls | Result |
|---|---|---|---|---|---|---|
| a543893d | 190811 | all | 2 | 6 | 3 | held, and 47 forgeries were noticed |
| | 190812 | power | 1 | 12 | | not set up: a program was missing |
| | 190813 | disks | 2 | 4 | 17 | held |
| | 190814 | gateways, 3 gateways | 1 | 1 | 14 | held |
| | 190815 | units | 2 | 24 | 0 | held |
| | 190816 | lanes | 1 | 8 | 10 | held |
| eaaa2fcb | 190817 | all, ROSCO | 2 | 6 | 79 | **E1 and D2 flagged** |
| 89e11805 | 191901 | all, 400 turbines on 32 cores | 2 | 50 | | **did not start** in 40 s. Lanes were 99% busy, with 41% withheld. [A start's own load](separate-servers.md) is not ruled out |
| | 191902 | units, 8 PLCs | 2 | 4 | 12,022 | **P6 and P15 flagged** |
| | 191903 | power | 1 | 12 | 11,999 | **C5 flagged, G2 broken** |
| | 191904 | units, 12 with ROSCO | 1 | 6 | | not set up: the rollout stopped at an `unknown` |
| | 191905 | all, 8 PLCs | 2 | 4 | 11,351 | **P6 flagged** |
| | 191906 | units, 12 with ROSCO | 1 | 6 | 12,136 | held |
| | 191907 | torn | 2 | 6 | 12,111 | **C5 flagged, G2 broken** |
| | 191908 | service | 1 | 8 | | **not judged:** the plant lost 141 records, and said so |
| | 191909 | redundant | 2 | 12 | | cut short |

- **C5.** In each run one order's entry stayed `begun`. It had been answered 0.22 or 0.57 s before a blackout, and the judge allows 0.15 s.
  C5 allows a sync, and a logbook entry or token took a median of 1.5 s to save in those runs. So this is probably the machine. But the gateways
  had just begun to put off the commit of each other's entries, and neither mix has run on a calm machine since.
- **G2.** Some of the last orders expired, and were refused as such, amid those stalls.
- **190817, 191902 and 191905** were mistakes in the new `promises_with.py`. It judged the law before the rollout, and first read the meters
  0.8 kWh late; the reports were within 0.02 kWh of the meters. It took a real turbine's first `unproven` for a breach, and its first remedy erased the
  restart that followed. And a stop for a stale sensor has no row in `commands.csv`, so the judge missed one that had latched within two cycles.
  The script now allows for those, and the judge is unchanged. Its last edit has not been run, so `--plcs` has had no clean run.
  By the PLCs' own registers, locked blades never turned in (849 readings), and no rotor was braked at speed.

**Maintenance and reconfiguration on two networks** had never passed. With stations of three at a543893d, 190801 died because the audit looked for
gateway 1 at its first address, though an odd gateway serves on its second. `on_two_networks.py` sees to that. Maintenance then passed (190803), and so did
both audits with network 0 dead throughout (190804, 190805). Maintenance skipped its incompatible build. Reconfiguration had passed at its first try (190802),
so its earlier failures are put down to starved cores. That try grew the site by a host with one address, of which nothing warns. networks.md now says so.

**Trials,** at 89e11805. The two new ones of N5 held (191950). With 191951 and under three cores each, 55 of the other 117 ended, and 49 held. Two were not set up:
`a_drain_misses_no_cycle` and `a_law_that_hangs_at_many_turbines…`. **Four broke,** and were not repeated:

| Trial | Showed |
|---|---|
| `an_upgrade_evacuates_each_host_in_turn` | the upgrade halted for a unit that did not answer |
| `a_planned_stop_keeps_what_the_previous_release_saved` | a turbine was stopped. It had latched under the previous release, and rightly stayed so |
| `an_evacuated_host_shows_as_drained_and_another_may_die` | a turbine latched |
| `a_lost_zone_stops_no_turbine_and_raises_one_alarm` | `frequent_stops` and `low_headroom` were raised too |

In each, the plant sent one sample late for every 5 to 11 commands, and there were 215 to 571 gaps, which fits [NOISE-3](bugs/noise-3.md).

**Not checked here:** P18 to P20, N2, N4, O10 to O13, S4, S6, L4, E2 to E4, A5, A6, A9, A10, C7, C14, C15, M4, M5, G12, G14, G15, T1 to T5, T7, T9 to T12,
D1, D3 to D7, R1 and R3 to R8. P4 had next to nothing to judge at 89e11805. L6, P16, P17 and X9 were checked only through other promises.

**The wording,** read against 793f886a and 64f22b2f. Shortening promises.md weakened nothing, but dropped two defaults and P6's assumption about disks,
which are back. Since 793f886a, P10, P13 and O13 had become weaker, and O1 and X9 had exceptions, that the list did not show. It does now.
Of eight qualifications that had crept in before 793f886a, two are gone: the old host's last vote, and the delay before a lost latch returns. P8 no longer
needs a format, but still assumes that no engineer leaves out the only witness. Five remain as they were: open bugs, array time after a partial power cut,
the spare's zone, `if_revision` without a generation, and P5's unseen correction of half the bound, which has grown from 0.125 to 2 ms.

## Every trial, and 400 turbines, from seed 210801

By someone who wrote none of it. The list gained P21, D8, R9, R10, E5 and G16, which the documents promised and it lacked.
One trial found a wrong answer, and two mistakes in the audit itself had hidden faults from it.

### Before the last fixes

Each audit had four cores beside compilers, 50 to 70 s of faults, and 24 turbines unless its row says otherwise.

| Commit | Seed | Mix | Networks | Turbines to a station | Withheld | Result |
|---|---|---|---|---|---|---|
| c004ab65 | 210801 | all, 8 PLCs | 2 | 4 | 14% | **E1 flagged,** by the audit's mistake. With that mended it held, at 31% |
| | 210802 | all, 12 with ROSCO | 2 | 6 | 17% | held |
| | 210803 | power | 1 | 12 | 10% | held |
| | 210804 | torn | 2 | 6 | 9% | held |
| | 210805 | units, 8 PLCs | 1 | 1 | 60% | **not judged:** the plant lost records, and said so |
| | 210806 | all, 8 PLCs with the example library | 1 | 1 | 43% | held, and every forgery was noticed |
| 0d76f3fe | 210807 | clocks | 2 | 6 | 19% | held |
| | 210808 | units, 8 PLCs | 1 | 1 | 1% | held |
| | 210809 | service | 1 | 8 | 0% | held |
| | 210810 | redundant | 2 | 12 | 1% | held |
| | 210811 | planned | 1 | 1 | 2% | held |
| | 210812 | gateways, 3 gateways | 1 | 6 | 10% | held |
| | 210813 | networks | 2 | 6 | 21% | held |
| | 210814 | drift | 1 | 6 | 16% | held |
| | 210815 | late | 1 | 6 | 1% | held |
| | 210816 | disks | 1 | 4 | 8% | held |
| | 210817 | lanes | 1 | 4 | 1% | held |
| | 210818 | all, 60 on 40 hosts, 15 s | 2 | 20 | 0% | held |
| | 210819 | lanes, 12 with ROSCO | 1 | 6 | 0% | held |
| | 210820 | units, ROSCO | 1 | 6 | 0% | held |
| 4dc06493 | 210821 | power | 1 | 6 | 3% | held |
| | 210822 | all | 1 | 6 | 1% | held |

All 125 trials ran, most on two cores. The 76 that had not held with 191951 ran at c004ab65 (210850, 210851; 7% withheld), and 73 held,
among them the four that had broken then. The other 49 ran at 4dc06493 (210852; 1%), and 48 held.
There the audits of maintenance, with network 1 dead (210823), and of reconfiguration (210824) passed on two networks. The first skipped its incompatible build.

- **L2 broke,** in `a_late_confirmation_undoes_no_unlock`. Engineers confirmed a lost lock at both gateways, of which one was cut off from the hosts.
  The hold ended, and the holder's unlock was saved. Ten cycles later the cut-off gateway's order took the lock again.
  33ea2c00 mends it, with `AWitness.ThatWasLeftOutRetakesNoLock…`. The trial depends on timing, and had held in earlier checks.
- **Two trials' sites never recovered** after a gateway's oscillator had leapt. Since df5da9a3 a gateway reads `CLOCK_BOOTTIME`, which the harness did not
  shift. So it saw two clocks that no kernel gives, and showed every turbine as unheard. With that clock shifted too, both held with the same seed.
- **`overspeed_latches…` was not set up.** All four rotors tripped for overspeed, but no status happened to show one above the limit.
- **`--plcs` had never touched the plant's disk.** `tidal-turbine` keeps it in another folder. So the audit read no meters, and excused what a lost disk
  excuses without having harmed one.
- Under `--forge`, 210801 missed the forgeries of P8 and O6, since none of the places tried was one that is judged. It now tries 30 and not 8, which
  finds P8's. That record has only one place for O6's.

**Was a check lost when 793f886a's two suites became one?** No. They were compared function by function. Every check and forgery of both judges is still there.
Of the trials, three were replaced along with their mechanisms: the lock that gateways restored, the roll from the previous release, and the drain that never moved replicas. Two clients of the console went with the reproductions that used them.
Three checks ask less, as the restated promises do: L1 lets a held unit say `locks_unknown`, X2 counts from what the ramps can reach, and P1 takes a vote
that was never confirmed as a second voter's, though it must now have the same hash.

### After the last fixes

Time allowed only these audits at 3af5e1e7, and no trial. Nothing later was checked.

| Seed | Turbines and hosts | Mix | Networks | Turbines to a station | Seconds | Cores | Withheld | Result |
|---|---|---|---|---|---|---|---|---|
| 220801 | 400 on 40 | all | 2 | 50 | 45 | 32 | 18% | **P4 broken;** every other check held |
| 220812 | 24 on 8 | torn | 2 | 6 | 40 | 4 | 0.5% | held |
| 220811 | 24 on 8 | all | 1 | 1 | 35 | 4 | 0.0% | held |

220801 made 16,936 calls through 12 faults, among them two blackouts, with 153 disks old, empty or corrupt. Its 1.9 million commands had no double,
no differing hash and no lost order. But 140 gaps of over two cycles had at most one failed replica, and no stall of over 5 ms to excuse them.
16 came before any fault. The run had 22,908 stalls, which fits [NOISE-3](bugs/noise-3.md), but the gaps were not traced and the run was not repeated.

**Not checked here,** at any of these commits: P20, P21, N2, N4, S6, E5, A10, C14, C15, G16, T1, T9 to T12, D1, D3 to D8, R3 to R6 and R8 to R10; of P19, forgery and the
restart after a hang; of R7, all but the crash. N1, L6, P16, P17, X9, G14 and G15 were checked only through other promises. Libraries and PLCs last ran at 0d76f3fe.
P16 has the open bug [HOLD-1](bugs/hold-1.md).

## Time links on each host, from seed 230801

At 2ff77562, by someone who wrote none of it. **This check is partial.** Each audit had 24 turbines, 50 s of faults and four cores,
which it shared with CI at a load of 50 to 160. So stalls excuse much, and it says little about P4.

| Seed | Mix | Networks | Turbines to a station | Calls | Faults | Stalls | Result |
|---|---|---|---|---|---|---|---|
| 230801 | all | 2 | 6 | 8,869 | 21 | 5,059 | held, and all 48 forgeries were noticed |
| 230802 | clocks | 1 | 1 | 7,277 | 21 | 4,032 | held |
| 230803 | clocks | 1 | 6 | 11,248 | 17 | 614 | held |
| 230804 | drift | 2 | 12 | 9,678 | 33 | 869 | held |

The trials (230850) were cut short when CI needed the machine. 37 had ended: 36 held, and the upgrade from the previous release was not set up,
for lack of its programs. Those of wrong disks were not reached. A second batch (230851) was given a wrong name and ran nothing. **400 turbines were not run.**

**No check or trial that ran is named for:** P10, P13, P14, O13, X9, C7, B1 to B6, P16 to P21, N1 to N5, D1 to D8, R1 to R10, O10 to O12, S4 to S6, L4, L6, X7, X8, E2 to E5, A5, A6, A9, A10, C11, C14, C15, M1 to M5, G12, G14 to G16, T1 to T5, T7, T9 to T12.

**Changed tests,** read against ccd1ebf8. Two were added, and no expectation, scenario or checker changed. But the simulator is milder: a healthy frame
between units on one host now takes at most 70 µs, whatever `[network]` says. With stations on three hosts that is nearly every link between units,
so the new `StartUp.LeavesStationsTogether…` has almost no jitter on those. Its scenario also meets its limit at ccd1ebf8.

**The wording.** P1 to P8 read as before, and have no new assumption. The manual no longer says that a replica has a quota of bytes and wakes (P20),
that a unit with a faulty law still takes orders, that an operator's stop is carried out whatever the law asks, or that a gateway converts a common start
for a unit with its own cycle numbers. The size of P5's unseen correction is now only in [time.md](time.md). The new section on libraries says without
qualification that one reaches no key, socket or file, though D7 holds only after its start-up.

## Saved at a gateway too, from seed 240701

By someone who wrote none of the product. The list gained P22, X10, M6 and G17. Since the fixes of HOLD-1 and HOLD-2, no run lost a saved order
or gave a wrong outcome. **P16 and P18 broke, and 400 turbines were not run,** as the machine was never calm. Nothing after 645691de was checked.

Each audit had 24 turbines, 50 s of faults and four cores, at a load of 27 to 99. From 240805 to 240810, CI's real-time tests shared those cores.

| Commit | Seed | Mix | Turbines to a station | Withheld | Result |
|---|---|---|---|---|---|
| 812d2c4d, a draft of e1df05bd | 240711 | disks | 6 | 16% | **O5 flagged,** by the judge's mistake |
| | 240712 | power | 1 | 12% | **an answer broke `openapi.json`** |
| b1086a37 | 240802 | power | 6 | 0.8% | held |
| | 240803 | single | 12 | 4.3% | held |
| | 240804 | all | 1 | 4.6% | held, and all 46 forgeries were noticed |
| | 240805 | clocks | 6 | 2.8% | held |
| | 240806 | torn | 1 | 5.1% | held |
| | 240807 | redundant | 12 | 2.5% | **P18 broken** |
| | 240808 | gateways, 3 gateways | 8 | 1.9% | held |
| | 240809 | disks | 1 | 12% | held |
| | 240810 | late, 3 hosts | 24 | 2.1% | held |
| 645691de | 240821 | all | 6 | 1.5% | held |
| | 240822 | power | 1 | 4.1% | held |
| | 240823 | redundant | 12 | 7.3% | **P18 broken** |

At b1086a37 the audits of locks and power cuts passed, as did reconfiguration and maintenance on two networks (240811 to 240814).
128 of the 156 trials ran there, on one or two cores each, and 125 held (240850 to 240856; 0.6 to 6.4% withheld). At 645691de 14 of them held again (240860),
and the upgrade from the previous release lacked its programs. At the draft, 36 held before their batches were cut short (240703, 240704).

- **P16,** in `right_disks_need_nobody`. A gateway got its disk from nine cold starts before, and held three turbines for an engineer.
  The same seed holds at a1811b58, so HOLD-1's fix brought this. It is open, as [HOLD-4](bugs/hold-4.md).
- **P18, not traced.** In each run two turbines missed one cycle, with one replica and one network out, so P4 held. The second vote came a cycle late,
  once after a late sample. No stall of 5 ms lay within 0.3 s. Seed 240823 held without stations, and with them at a1811b58, before routine frames waited.
  But those two runs had only 1.0 and 1.5% withheld, so they do not tell the product from the machine.
- **240712.** An `unwitnessed` outcome had `previous` values, which only a saved one may, and the judge died on it. 21a1c415 mends that. With those values
  taken out the record held, but O6's forgery went unnoticed in its three places.
- **240711.** The judge disregarded a start that was saved three seconds after the stop, since its last repeat was never sent. It now takes the last
  that was. The record was judged again, and not run again.
- **Two trials still demanded `saved` with every gateway's disk hung,** so one broke and one was not set up. They now demand `unwitnessed`, and hold with the same seed.

**Seven trials are new,** for P22 and X10. The four that were tried at a1811b58 each lost a saved order there (240701). All seven hold at b1086a37 and 645691de.
Two had at first failed by their own mistakes (240702): a malformed id, and a failing disk under the stand-in for `fsync`, which aborts if it cannot write.

**Not checked here:** P13, P14, P19 to P21, N2, N4, D1 to D4, D6 to D8, R1 to R10, S4, S6, E3 to E5, A5, A6, A9, A10, C14, C15, M6, G14, G16, G17, T1 to T3, T5, T7,
T9 to T12, and X10's alarm. B1 to B6, N3 and L6 were checked only through other promises, and G15 by one trial of G3. The two random histories of holds amid faults ran only at the draft.

### After the last fixes

At 96a31958, six audits of 24 turbines ran side by side, with 43 to 48% of the CPU withheld (250902 to 250907: redundant twice, power, disks, gateways, all).
Five held. 250903 had stations and broke only P18, which says nothing on such a machine. 400 turbines did not start within 40 s (250901). No trial was run again.

## 400 turbines at 55a7e42a

Each audit was `promises_test.py --turbines 400 --hosts 40 --seconds 50 --mix single`, and each drill `tests/open_bugs/drills/reboot.toml` with its own seed.
The 32-core VM ran nothing else, but in the first row.

| Commit | Runs | Withheld in each, s | Result |
|---|---|---|---|
| 8b8857f3, beside compilers | audit 971101; one drill | not recorded | **P4 and P18 broken**, with 586 gaps ([SCALE-1](bugs/scale-1.md)); the drill held |
| 55a7e42a | audits 951101, 971201 and 971202 | 1 to 2.3 | held |
| 55a7e42a | five drills | 0.2 to 8.1 | held, with no missed cycle |

An hour of `bench/scenarios/soak.toml` at 55a7e42a, with 32 turbines on 8 hosts and four cores, missed none of 11.5 million cycles and held every promise.
The service of 28,460 was not judged, as 211 s of CPU were withheld. From minute 5 to minute 59, the private memory of the 84 controllers that were never killed went from 26,184 to 26,228 KiB in all.
The plant's and the lanes' stayed level, and the two gateways' went from 19.6 to 22.7 MiB, of which 0.2 after minute 20. The drill's own process, which also supervises, grew from 15 to 85 MiB. That was not traced.

Of 30,300 fresh simulated seeds there, five failed: [DRAWS-3](bugs/draws-3.md) twice, [DRAWS-4](bugs/draws-4.md) twice, and [LISTED-27](bugs/listed-27.md). A million fresh histories of the witness, with links of descent, passed.

Two independent checks of a record followed. The first, at 55a7e42a, judged 691,000 calls under 1,684 faults, and found [TALLY-1](bugs/tally-1.md) to 5. The second, at 55f3e3f3 with 24 turbines and seed 6604711,
found no breach in 56,205 calls and 123 faults. It checked 119 promises, most in part, and not B7 to B9, P13, P15, P19 to P23, P25, N5, D5, D9, R12, O12 to O14, S5, L6, X1, X2, X6, X8 to X10, E2 to E4, A4, A8 to A10, C4, C7 to C15,
M3 to M6, G13, G14, G16, G18, G19, T5, T11 or T13.

## Format 14 and the eight rules, from seed 1401

Someone who wrote none of format 14 ran these on real processes, on four cores of a VM whose load average was about 90. The scripts were written for the occasion
and are not kept. Seeds 1411 and 1412 had the gateway of db1b7816, and 1413 and 1414 ran at 824b8676. The earlier ones ran at 253c23ae or 28495479, and the programs changed
from the one to the other during seed 1404.

### Random load and faults

An independent load and checker recorded 216,102 calls under 379 faults. Each run had 8 turbines on 4 hosts, and 60 or 70 s of faults. The checker judged 58 promises, most in part.
On a run without faults (1409, 40 s), it noticed each of 16 forgeries of the record.

| Seeds | Faults | Result |
|---|---|---|
| 1401, 1405, 1406, 1411, 1413 | all kinds; all but the first with old and empty disks; once each with three gateways, two networks and stations | held |
| 1402 | orderly stops and whole pauses, with old disks | held |
| 1403, 1412 | cuts and deaths of three and of two gateways, under export limits | one false flag |
| 1404 | brief pauses and cuts, with deputies | held |
| 1407, 1408, 1414 | old disks: under 2.5 times the load, at three gateways, and at whole units | one false flag |
| 1410 | drains, new laws and new keys | held |

The first flag (C5) was a stop that was saved without its limit. The trail has it, as a stop alone. The second (O4) was a common start at a unit whose cycles were an hour behind the others'.
It started in its own count and said `late`, as the manual allows. `tidal check` found no violation, but lacked evidence in four boots. Three of them lasted under 10 s, and in the fourth a turbine stayed latched under its locks.

### What broke

| Rule | What was seen | Cause | Now |
|---|---|---|---|
| 7 | A stop and an order to run were pipelined and held up, and arrived 0.3 s apart. They undid another's later stop, over HTTP and over Modbus. | The connection's own stop hid the stop beneath it. | Fixed by db1b7816. The same steps hold. |
| 7 | A held order with a key raised a later limit of 50 kW to 450, four times of four, at a gateway that had been deaf for a moment. | The gateway judged it by a view that counts as current for 40 cycles. | Fixed by db1b7816. The same steps hold. |
| 1 | A spare started on another host's disk, and marked it as its own. No order was lost. | Any `run.json` counted as a spare's data. | Fixed by 9a0cbf5e. The same steps hold. |
| 7 | A gateway that could reach neither the units nor its peer answered an export limit with 504, "the order stands". A plain `off` that had been held up since before then lifted it at the other gateway, with no conflict shown. That happened four times of four, and never without the held order. | A gateway looks only for later orders that it or a unit has, and the held order ranks by its arrival. | Fixed after these runs: on an old connection, the gateway first asks all the others. Its author turned the steps into a trial, which failed before and holds now. |

### What held

| Rule | What was tried |
|---|---|
| 1 | With every disk unmounted in service: orders, a reload, a spare's takeover, an orderly stop and a start. Nothing appeared beneath, and no saved order was lost. |
| 2 | 24 disks were replaced in turn, at two and three gateways, while the hosts were dead or held on old disks. The new gateway was killed or cut off, its peers were paused or killed, or the next was stopped at once. The lock, stop, latch, limits, logbook, session and energy all came back. A gateway whose peer was paused or could not write exited with 1. |
| 3 | Three histories of 14 steps mixed old disks, restores, cuts and clocks that were days wrong. The gateways' totals agreed to 1 Wh. One equalled the meters'. Two were 1.3% and 0.3% under, and we did not trace that beyond the runs' plant restarts, whose gaps count as unmetered. Nine new stops each raised an alarm that no old disk, restore or earlier shelving hid. |
| 4 | Clocks were up to 400 days wrong, stepped or so from the start. No session ended, and no token outlived its date while a clock in reach was right. A token that had expired during an outage worked again once both clocks were set back, as the rule allows. |
| 5 | A reset raced a thief at a parted gateway, who made tokens and changed the password. Six secrets stayed dead through restores in either order, an old disk, total losses and the first password's return. |
| 6 | A plant started on an old disk while a gateway was silent, in nine ways: with crashes, orderly stops, SIGPWR, and paused or killed replicas during the wait. No turbine started. |
| 7 | 50 held orders went over TLS, with a late handshake, or as from a listed proxy. Others crossed a cold start, or a lock and its unlock. Of 1,324 random ones under 64 faults (seeds 13 and 14), none replaced a limit that had been answered before it arrived. Six with keys replaced one that was under way at the same time. |
| 8 | 880 keys had two or three bodies each, under 75 faults and old disks, at two and three gateways (seeds 11 and 12). 600 applied one body, and none two. So it was in 20 set cases, among them a cold start of the arbiter and an emptied gateway. |

**The planned stop** took a site of 2826b930 to this build while its spare was idle, stood in for a dead host, or held a drained host's replicas. It also did so during a move, after a power cut
during a move, and during an export ramp. In some of these, the first start was killed four times. Every order, token and latched stop was kept. A rising ramp was over afterwards, as it is when 2826b930 itself
is restarted. Energy equalled the meters' across the stop, and stayed so after an old backup or a disk of format 13 came back. A host and a gateway that were upgraded while cut off exited with 1 once they met the others, and the later stop lost nothing.

`tidal up` and the README's commands worked, also on a folder of 2826b930. The drill of killed leaders, resized to 24 turbines, held every promise and missed no cycle.

**A wrong guess.** Under libfaketime, a gateway whose clock was ahead answered every order with `no_answer`, and two that started 400 days behind never became current. Neither happened with the tests' own control of the wall clock, so we took both for that library's effects.

**Not tried:** real turbines, libraries, the console, OPC UA, the playbooks, unsynced writes lost in a power cut, a session's 12 hours, a reboot that changes the steady clock, a real proxy, and more than 48 turbines.

## Groups, automatic restarts and types

A tester who wrote none of it read the lift of links and time into nodes, and then tried each build as it came, on four cores of a VM whose load average was about 55.
The scripts were written for the occasion and are not kept. Scenarios that failed were cut down, and played again in groups of one and at 2826b930.

### What broke

| What was seen | How it was found | Now |
|---|---|---|
| After its plant restarted, a unit with many recent orders never ran again. Its three messages for a new base did not fit the one frame that a search was allowed, so the last was always dropped. | The two most ordered of 100 turbines, on real processes | Fixed by 3789bbf2 |
| A turbine that had leapt sampled cycles that were an hour old ([SHOAL-1](bugs/shoal-1.md)). | 2 of the first 20 scenarios that kill a plant and its replicas | Fixed by 33fa1faf |
| With a host dead, 1% loss cost five times as many cycles as in groups of one. One build missed five in a row, with 4 of 40 seeds. | The same scenario at both sizes | Fixed by 3789bbf2: 250 unserved per million, against 230 |
| A cut of 400 ms latched 4 of a group's 50 turbines, and 40 with 64 inputs ([SHOAL-2](bugs/shoal-2.md)). | Likewise. `tidal check` passes such a run | Open in part |
| With 64 inputs, a replica took 4 s to rejoin after a pause of 2 s, and up to 3.4 s after heavy loss had ended. | Likewise, and 1 of 300 scenarios | Both take 0.8 s |
| A controller that was paused for 10 s in mid-wake came back without the unit that it had been serving. | Reading, and then 2 of 4 paused processes | Fixed by 287f9759 |
| A controller's account of its replicas has no checksum ([SHOAL-8](bugs/shoal-8.md)). | Reading | Open |

None of these gave a wrong command or lost a saved order. The rig sends rows singly, so none of its tests could have met the faults of budgets.

### What held

| What was tried | Result |
|---|---|
| About 1,100 random scenarios in groups of 2, 3 and 7: leaps, spares, drains, growth, retirement, lost rows, flipped bits, every kind of disk, two networks and deputies. Sixty ran under ROSCO or the example library | Only the faults above, and two flags for stale disks that were as good as empty. One of those shows at 2826b930 too |
| Six runs of the outside audit, with 100 turbines in groups of 50, 21 in groups of 7, and 8 in groups of one: 83,000 calls under 147 faults, with damaged disks in five. The last ran at 4ffae517, and raised no flag | The unit that never ran again. We put the other flags down to keys that had gone with every gateway's disk, a key that the load used for two bodies, and a stop that was saved with only one of its limits |
| The promise check in groups of 7, with drains and new keys, and under ROSCO | Every promise held |
| 28 trials in groups of 3: backups, growth, retirement, upgrades, spares, zones and holds | 20 held. The other eight latch one turbine by pausing two of its controllers, and then demand that the rest of its group run or recover, so they say nothing beyond that step |
| `turbines_per_controller` changed on a stored site, from 7 to 1, 1 to 7 and 7 to 5 | `tidal init` refuses. When that was got round, every host with a store refused, and the old value brought back every limit and lock |
| Bad values of `turbines_per_controller`, and of a scenario's `link_mbit_s` | Each gets a clear error |
| The recordings of 50 turbines that stop together | As complete as in groups of one, within 10 s where those take under 5 |
| [SHORE-11](bugs/shore-11.md): 300 histories of up to seven faults during a library's slow shutdown, and 120 more with `[restart]` | No turbine came back to power |
| [LOOP-4](bugs/loop-4.md): 60 scenarios with export limits, both libraries, slow drives, and turbulence of up to 0.2 | Every promise held |
| `[restart]`: 200 histories of seven stops amid power cuts, locks and bad disks | No turbine restarted more often than its day's count, which 153 reached |
| `[restart]`: about 130 scenarios with sensors' faults, locks, operators' stops and clock steps. A third had whole gateways, and so only their oracle | One flag, of an order that applied twice across a cold start which lost unsynced writes. It shows at 2826b930 too, and we did not trace it. An order that was never acknowledged may be lost and sent again |
| Four turbines retyped on real processes with `[restart]`, while a host was dead and then came back with the old config. They were retyped again, with a power cut in mid-reload | Each kept its lock, stop and limits, and none ended the retype's stop by itself. Limits above the new rating are shown and obeyed as that rating, and return with the old type |
| About 50 odd or bad values in `[[type]]` and `[restart]` | Each bad one is refused with its line. `tidal plan` does not look up a type's `law` |

**Not tried:** real turbines in a group, [PROOF-2](bugs/proof-2.md) beyond reading its fix, a crash inside one unit, classes and thresholds in a map, a retype of a real turbine or under a library, unsynced writes lost on real disks,
separate machines, the console, and more than 200 turbines.

## Direct sockets, the shared host and the new stores, from seed 91001

A tester who wrote none of it began at 6deda3e0, and then tried each change as it came. The machine's load average was 20 to 285 on 32 cores. The scripts were written for the occasion and are not kept.

**The check was not repeated after the last fixes.** The last build that was tried is 53c84ea2. It lacks the fix of SEED-1, the later work on slow libraries, and the budgets for groups of one.
Direct sockets were tried only before they were merged with the shared host, the recordings and the new stores.

### The audit

Each run had 35 or 40 s of faults. A group of 50 was the whole site, and groups of one had ten turbines.

| Build | Seeds, and mixes | Result |
|---|---|---|
| 6deda3e0 | In a group of 50: 91001 clocks; 91002 networks; 91003 drift; 91004 torn; 91006 units, under the example library. With eight mock PLCs in one group: 91005 units | held |
| 254a602c, with direct sockets | In a group of 50: 91101 service; 91103 redundant; 91105 all. In groups of one: 91104 planned; 91106 clocks | held |
| | 91102 service, in groups of one | not judged, since the clients fell behind |
| 53c84ea2, with the new stores | In a group of 50: 91301 torn; 91302 power; 91304 disks | held |
| | 91303 torn, in groups of one | **S3 flagged**: false alarm 1, below |

The campaign played 4,400 new seeds: 2,500 from 9100000001, 1,200 from 9100010001 and 700 from 9100020001, at those three builds. None failed.

### The trials

| Build and seed | Which | Result |
|---|---|---|
| 6deda3e0, 91011 | 49 runs of the trials of backups, spares, growth, keys and networks | held |
| cdda0a03, 91200 | 87 of sites, networks, laws, outages, tools and watching | 81 held, and four lacked Prometheus. **E3 broke** ([WRACK-4](bugs/wrack-4.md)). **G11 broke**, because [its trial was out of date](tests-changed-for-direct-sockets.md#the-testers-own-change). Both fail at 6deda3e0 too |
| 53c84ea2, 91400 | 57 of holds, wrong disks and orders | 55 held. **P3 was flagged** in one: false alarm 2. In another, the units were not whole within 30 s while the load average passed 200. They started from its disks afterwards, and it was not run again |

1. S3: a gateway called a turbine commanded, though the plant's record had no command. That record ends five seconds before the run, as the starved supervisors were killed before they had written theirs.
   A replica's record goes on for over four seconds more, with hashes that the turbine had confirmed.
2. P3: the trial of random holds missed a parameter. It takes an answer that leaves the parameters out for one that has other values, and the row's data was already 0.3 s old. Started again on the same disks, the unit had the parameter, at the same revision.

Neither judge was changed.

### What broke

About 1,900 random scenarios had groups of 1 to 50, and 1,100 of them had whole gateways.

| What was seen | Now |
|---|---|
| With deputies, a keyed order applied twice after the gateways lost their disks ([WRACK-2](bugs/wrack-2.md)). | Fixed. The same steps hold on real processes |
| A lock that was never saved held its turbine for an engineer ([WRACK-6](bugs/wrack-6.md)). | Open |
| With syncs of 200 ms and 1,500 orders a second, a group of 50 refused 53 and took 370 ms to apply others. Groups of one refused none. | Fixed, with a test in `AFloodOfOrders` |
| `errno` and the direction flag passed from one turbine's call of a library to the next turbine's. | Fixed before the shared host came |
| A library that leaked at 20 turbines cost the other 30 cycles ([WRACK-5](bugs/wrack-5.md)). | Fixed in part |
| `tidal check` reported wrong commands after one replica's call overran ([WRACK-3](bugs/wrack-3.md)). | Fixed |
| Stops' recordings waited for minutes behind triggered ones. | They are now fetched first, which was not tried |

### Two earlier leads

- **The order that "applied twice" across a cold start** is a mistake of the oracle ([WRACK-1](bugs/wrack-1.md)). In each of the 28 flags that we checked, the cold start began from a revision before the order's. The one flag without a cold start was WRACK-2.
- **Answers that wait for a slow sync** did not fall out of the replay window. We counted the frames that arrive behind it, in a group of 50 with 1,500 orders a second and syncs of 100 to 900 ms, and there were none. That was in the simulator, at 6deda3e0.

### What held

| What was tried | Result |
|---|---|
| With `[restart]`, one host dead and another paused for 2 s, four times, in groups of 1 and of 50 | Every turbine restarted three times, but for a locked one and a stopped one. None did after the fourth pause, or after a cold start |
| Three mock PLCs in one group: a flapping sensor while each host lost its disk in turn, a trip while the unit had no majority, and a lock and unlock during a harmless stop | Three restarts and then a latch, whose count outlasted a cold start. The other two turbines never started |
| Random, changed and replayed datagrams at one host, up to 300,000 a second, and at every machine, before and after new keys | Nothing latched, and no order changed. With a host dead, some runs missed cycles, both with lanes and without. The machine was too busy to compare them |
| 26 kinds of misbehaviour in a library, at one of four simulated turbines. On real processes, a crash, a hang and two wild writes at 1 of 50, and crashes, hangs and a mix of 20 kinds at 20 of 50 | No other turbine's command changed. Only the mix cost the others cycles, five each |
| Eight sites of 2826b930 were regrouped, with each machine killed three times in its first start, and most with a host that was behind. Old disks of a host, the plant and a gateway were then put back | Every limit, lock, stop, latch, key and export limit was kept |
| Ten backups of both releases, with seven latched turbines, were restored into another site. Some had shelved alarms, a dead plant, or gateways that had missed the stops or lost their disks | All seven were switched off each time. A lock's holder had no name once both gateways had lost their disks |
| 150 readers of a status of 400 turbines that stalled or reset their connections, while hosts, the plant and the gateway were paused | Each saved stop showed in the next status, and no old measurement was shown. The slowest stop took 0.17 s |
| Recordings of two overlapping farm-wide stops, fetched while hosts lost their disks and gateways restarted, in groups of 1 and of 50 | Both gateways had the same 142,000 rows, whose outcomes and pitch demands equal the plant's log |

**Not tried:** turbine types, shedding on real cores, ROSCO, the replay of a recording, traces, the console, OPC UA, separate machines, and more than 400 turbines.

## Still not checked

- That T1 fails only on a real breach, beyond two runs; of T8, the turbine's page and the installation.
- A removed name that a power cut brings back, other than that of a damaged database.
- 400 turbines for longer than a minute.
