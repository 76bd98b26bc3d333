# The figures of format 14

These are all the runs behind [the published figures](../docs/performance.md), which give the commands. `4c3bd674` took turns with the release, `2826b930`,
on one 32-core AMD EPYC VM that ran nothing else. The release ran the same files without `turbines_per_controller`, and reports no peaks. Each size was made by editing `turbines`,
so the load is the same at every size. No run was repeated or left out. Fixes that came after `4c3bd674`, such as the cap on controllers that roam, are not in these runs.

## Drills

A farm-wide order counts once for each turbine. Every view that an operator asked for was served.

| Drill | Build | Seed | Cores: controllers, plant, gateways | Bytes, datagrams | Their peaks | Unserved per million, longest gap | Stops, latched | Rejoin, p99, ms | In effect, answered, p99, ms | Slowest limit, ms | Saved, refused, unknown | PSS, KiB | Withheld, s | Broken |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1,000, calm | 2826b930 | 9301 | 18.27; 2.53; 1.42 | 1,571; 1.82 |  | 2,045; 11 | 58; 0 |  | 204; 357 |  | 1,551; 0; 0 | 342 | 9.2 | P4 |
|  |  | 9302 | 14.87; 2.04; 1.13 | 1,548; 1.76 |  | 0; 0 | 0; 0 |  | 43; 91 |  | 1,591; 0; 0 | 315 | 0.1 | none |
|  |  | 9303 | 16.52; 2.26; 1.24 | 1,569; 1.77 |  | 0; 0 | 0; 0 |  | 65; 149 |  | 1,538; 0; 0 | 321 | 0.1 | none |
| 1,000, calm | 4c3bd674 | 9301 | 3.72; 1.23; 0.93 | 156; 0.24 | 225; 0.39 | 0; 0 | 0; 0 |  | 25; 39 |  | 1,551; 0; 0 | 161 | 0.1 | none |
|  |  | 9302 | 3.57; 1.26; 0.94 | 156; 0.24 | 222; 0.40 | 0; 0 | 0; 0 |  | 25; 40 |  | 1,591; 0; 0 | 161 | 0.0 | none |
|  |  | 9303 | 3.62; 1.25; 0.94 | 156; 0.24 | 232; 0.39 | 0; 0 | 0; 0 |  | 25; 39 |  | 1,538; 0; 0 | 162 | 0.1 | none |
| 1,000, host returns | 2826b930 | 9301 | 14.62; 2.38; 1.13 | 1,682; 1.88 |  | 5; 2 | 0; 0 | 1,517 | 514; 876 |  | 1,537; 14; 0 | 327 | 0.1 | none |
|  |  | 9302 | 14.83; 2.37; 1.16 | 1,642; 1.82 |  | 12; 1 | 0; 0 | 1,399 | 642; 1,023 |  | 1,550; 41; 0 | 323 | 0.3 | P7 |
|  |  | 9303 | 14.39; 2.30; 1.12 | 1,651; 1.82 |  | 0; 0 | 0; 0 | 1,172 | 443; 808 |  | 1,511; 27; 0 | 325 | 0.1 | none |
| 1,000, host returns | 4c3bd674 | 9301 | 3.10; 1.09; 0.87 | 169; 0.25 | 227; 0.39 | 0; 0 | 0; 0 | 132 | 24; 41 |  | 1,551; 0; 0 | 162 | 0.0 | none |
|  |  | 9302 | 2.97; 1.07; 0.84 | 169; 0.25 | 229; 0.40 | 0; 0 | 0; 0 | 133 | 29; 47 |  | 1,591; 0; 0 | 162 | 0.0 | none |
|  |  | 9303 | 3.17; 1.19; 0.89 | 169; 0.25 | 235; 0.38 | 0; 0 | 0; 0 | 127 | 25; 40 |  | 1,538; 0; 0 | 162 | 0.0 | none |
| 400, calm | 2826b930 | 9301 | 6.43; 0.88; 0.84 | 1,547; 1.54 |  | 0; 0 | 0; 0 |  | 25; 42 |  | 1,558; 0; 0 | 312 | 0.1 | none |
|  |  | 9302 | 5.59; 0.78; 0.72 | 1,539; 1.52 |  | 0; 0 | 0; 0 |  | 24; 39 |  | 1,581; 0; 0 | 312 | 0.1 | none |
|  |  | 9303 | 6.10; 0.87; 0.78 | 1,532; 1.55 |  | 0; 0 | 0; 0 |  | 24; 40 |  | 1,561; 0; 0 | 312 | 0.1 | none |
| 400, calm | 4c3bd674 | 9301 | 1.55; 0.55; 0.77 | 162; 0.26 | 222; 0.40 | 0; 0 | 0; 0 |  | 24; 38 |  | 1,558; 0; 0 | 163 | 0.0 | none |
|  |  | 9302 | 1.24; 0.43; 0.65 | 162; 0.26 | 217; 0.39 | 0; 0 | 0; 0 |  | 23; 36 |  | 1,581; 0; 0 | 163 | 0.0 | none |
|  |  | 9303 | 1.46; 0.47; 0.73 | 162; 0.27 | 229; 0.39 | 0; 0 | 0; 0 |  | 23; 38 |  | 1,561; 0; 0 | 163 | 0.0 | none |
| 400 on 40 hosts, groups of one | 2826b930 | 9301 | 8.79; 2.10; 0.81 | 2,836; 10.44 |  | 0; 0 | 0; 0 |  | 23; 39 |  | 1,558; 0; 0 | 312 | 0.0 | none |
|  |  | 9302 | 9.70; 2.34; 0.88 | 2,836; 10.44 |  | 0; 0 | 0; 0 |  | 24; 39 |  | 1,581; 0; 0 | 312 | 0.3 | none |
|  |  | 9303 | 8.98; 2.12; 0.80 | 2,839; 10.44 |  | 0; 0 | 0; 0 |  | 23; 39 |  | 1,561; 0; 0 | 312 | 0.0 | none |
| 400 on 40 hosts, groups of one | 4c3bd674 | 9301 | 8.88; 2.27; 0.80 | 3,028; 10.64 | 5,601; 15.32 | 0; 0 | 0; 0 |  | 23; 37 |  | 1,558; 0; 0 | 431 | 0.1 | none |
|  |  | 9302 | 8.88; 2.23; 0.79 | 3,028; 10.64 | 5,677; 15.45 | 0; 0 | 0; 0 |  | 23; 37 |  | 1,581; 0; 0 | 431 | 0.2 | none |
|  |  | 9303 | 9.51; 2.48; 0.85 | 3,028; 10.64 | 5,712; 15.38 | 0; 0 | 0; 0 |  | 23; 38 |  | 1,561; 0; 0 | 431 | 0.2 | none |
| 2,000, host returns | 4c3bd674 | 9301 | 6.53; 2.56; 1.18 | 167; 0.24 | 217; 0.41 | 0; 0 | 0; 0 | 157 | 33; 80 |  | 1,570; 0; 0 | 162 | 0.1 | none |
|  |  | 9302 | 6.37; 2.46; 1.19 | 167; 0.24 | 216; 0.40 | 0; 0 | 0; 0 | 169 | 71; 123 |  | 1,626; 0; 0 | 162 | 0.1 | none |
|  |  | 9303 | 6.82; 2.72; 1.25 | 167; 0.24 | 215; 0.43 | 0; 0 | 0; 0 | 217 | 38; 71 |  | 1,550; 0; 0 | 163 | 0.2 | none |
| 3,000, host returns | 4c3bd674 | 9301 | 10.61; 4.30; 1.56 | 167; 0.24 | 209; 0.42 | 0; 0 | 0; 0 | 406 | 131; 187 |  | 1,572; 0; 0 | 162 | 0.2 | none |
|  |  | 9302 | 10.79; 4.15; 1.59 | 167; 0.24 | 206; 0.43 | 0; 0 | 0; 0 | 359 | 167; 218 |  | 1,625; 0; 0 | 162 | 0.1 | none |
|  |  | 9303 | 11.07; 3.98; 1.61 | 167; 0.24 | 202; 0.43 | 0; 0 | 0; 0 | 323 | 219; 246 |  | 1,572; 0; 0 | 162 | 0.2 | none |
| 4,000, host returns | 4c3bd674 | 9301 | did not start |  |  |  |  |  |  |  |  |  |  |  |
|  |  | 9302 | did not start |  |  |  |  |  |  |  |  |  |  |  |
|  |  | 9303 | 15.38; 6.03; 1.92 | 162; 0.23 | 201; 0.42 | 21,313; 765 | 523; 57 | 603 | 1,321; 1,428 |  | 1,464; 120; 1 | 167 | 0.1 | P4 |
| ROSCO, 1,000, calm | 2826b930 | 9301 | 21.48; 2.95; 1.63 | 1,900; 2.28 |  | 674,807; 2,025 | 2,704; 686 |  | 407; 1,479 |  | 2,876; 666; 464 | 753 | 2.3 | P4, P7 |
|  |  | 9302 | did not start |  |  |  |  |  |  |  |  |  |  |  |
|  |  | 9303 | 21.35; 2.85; 1.61 | 1,902; 2.27 |  | 601,025; 2,032 | 2,868; 649 |  | 512; 1,342 |  | 2,962; 795; 252 | 723 | 0.2 | P4, P7 |
| ROSCO, 1,000, calm | 4c3bd674 | 9301 | 9.62; 1.28; 0.96 | 165; 0.25 | 218; 0.40 | 0; 0 | 0; 0 |  | 27; 42 |  | 4,006; 0; 0 | 202 | 0.2 | none |
|  |  | 9302 | 9.40; 1.23; 0.92 | 165; 0.25 | 221; 0.40 | 0; 0 | 0; 0 |  | 27; 43 |  | 3,965; 0; 0 | 201 | 0.2 | none |
|  |  | 9303 | 10.06; 1.34; 0.98 | 165; 0.25 | 217; 0.40 | 0; 0 | 0; 0 |  | 28; 44 |  | 4,009; 0; 0 | 202 | 0.1 | none |
| ROSCO, 1,000, host returns | 4c3bd674 | 9301 | 8.10; 1.26; 0.98 | 174; 0.26 | 282; 0.42 | 0; 0 | 0; 0 | 559 | 36; 66 |  | 1,963; 0; 0 | 208 | 0.1 | none |
|  |  | 9302 | 7.48; 1.16; 0.91 | 174; 0.26 | 286; 0.42 | 0; 0 | 0; 0 | 620 | 27; 45 |  | 1,985; 0; 0 | 211 | 0.1 | none |
|  |  | 9303 | 7.19; 1.16; 0.87 | 174; 0.26 | 278; 0.41 | 0; 0 | 0; 0 | 578 | 27; 44 |  | 1,963; 0; 0 | 210 | 0.0 | none |
| ROSCO, 2,000, host returns | 4c3bd674 | 9301 | 15.51; 2.88; 1.33 | 178; 0.26 | 246; 0.43 | 46,676; 219 | 8,055; 50 | 6,194 | 1,860; 2,989 |  | 1,492; 461; 25 | 223 | 0.1 | P4, P7 |
|  |  | 9302 | 15.42; 2.77; 1.30 | 173; 0.26 | 247; 0.41 | 52,567; 52 | 9,914; 0 | 4,756 | 1,437; 2,133 |  | 1,883; 129; 0 | 220 | 0.2 | P4, P7 |
|  |  | 9303 | 15.12; 2.78; 1.20 | 179; 0.26 | 249; 0.41 | 40,512; 79 | 7,468; 50 | 4,605 | 2,195; 2,255 |  | 1,766; 194; 2 | 222 | 0.1 | P4, P7 |
| 1,000, farm-wide orders | 4c3bd674 | 9301 | 3.91; 1.08; 1.01 | 169; 0.27 | 215; 0.39 | 0; 0 | 0; 0 |  | 34; 52 | 49 | 39,829; 0; 0 | 164 | 0.0 | none |
|  |  | 9302 | 4.35; 1.28; 1.09 | 170; 0.27 | 226; 0.39 | 0; 0 | 0; 0 |  | 32; 48 | 35 | 39,767; 0; 0 | 164 | 0.0 | none |
|  |  | 9303 | 4.51; 1.34; 1.12 | 170; 0.27 | 233; 0.39 | 0; 0 | 0; 0 |  | 35; 52 | 45 | 39,803; 0; 0 | 164 | 0.0 | none |
| 4,000, farm-wide orders | 4c3bd674 | 9301 | did not start |  |  |  |  |  |  |  |  |  |  |  |
|  |  | 9302 | 19.05; 6.59; 1.95 | 156; 0.23 | 249; 0.46 | 236,298; 453 | 16,521; 808 |  | 2,900; 8,818 | 440 | 2,219; 10,691; 143,897 | 222 | 0.0 | P4 |
|  |  | 9303 | did not start |  |  |  |  |  |  |  |  |  |  |  |
| 1,000, single orders | 4c3bd674 | 9301 | 2.81; 0.97; 0.96 | 169; 0.27 | 236; 0.39 | 0; 0 | 0; 0 | 135 | 24; 38 |  | 2,990; 0; 0 | 163 | 0.0 | none |
|  |  | 9302 | 3.52; 1.24; 1.11 | 169; 0.27 | 236; 0.41 | 0; 0 | 0; 0 | 137 | 24; 39 |  | 3,001; 0; 0 | 163 | 0.1 | none |
|  |  | 9303 | 3.49; 1.21; 1.15 | 169; 0.27 | 238; 0.40 | 0; 0 | 0; 0 | 148 | 25; 40 |  | 2,986; 0; 0 | 163 | 0.0 | none |
| 4,000, single orders | 4c3bd674 | 9301 | 16.26; 7.04; 1.79 | 153; 0.22 | 190; 0.34 | 390,700; 615 | 6,425; 1,547 | 790 | 6,304; 7,778 |  | 566; 1,124; 1,301 | 194 | 0.2 | P4, P7 |
|  |  | 9302 | did not start |  |  |  |  |  |  |  |  |  |  |  |
|  |  | 9303 | did not start |  |  |  |  |  |  |  |  |  |  |  |

## Gateways alone

These are of `tidal-gateway-bench`, with 4,000 turbines for 12 s. No order went unsaved, and no read failed.

| Seed | Cores of both | Orders | Answered, p50; p99, ms | Status, p50; p99, ms |
|---|---|---|---|---|
| 9301 | 1.33 | 2,409 | 42; 54 | 2.1; 20 |
| 9302 | 1.45 | 2,435 | 43; 59 | 2.6; 25 |
| 9303 | 1.60 | 2,398 | 43; 62 | 3.4; 26 |

## What they show

- **3,000 turbines now pass,** where [`2ba58652`](earlier-figures.md#groups) stopped some in two runs of three. That build ran on another VM, which withheld more CPU, so not all of the gain need be the build's.
- **4,000 did not start in six drills of nine,** though `2ba58652` started in all six of its own. Each gave up after 30 s. We kept only the end of each log. In five, the line before the
  last was of a controller that "died of signal 9", and in one it asked for more cores for a host. We have not traced that. One drill of 4,000 on our idle Xeon VM did start, and held every promise with 10.5 controller cores.
- **The three drills of 4,000 that started broke P4,** with at most 0.2 s withheld. The plant sampled late in 22,687 turbine-cycles of the return, 9,716 under farm-wide orders and 27,413 under single ones.
- **2,000 under ROSCO fail with a punctual plant.** It was never late. Controllers took 15 cores, where 1,000 turbines take 7 to 8, so we suspect a lack of CPU. The checker put about 5,800 gaps of each run down to the machine's stalls.
- **Groups of one cost what the release did:** 1.01, 0.92 and 1.06 times its cores in the three rounds. They send 7% more bytes, and take 38% more memory.
- **ROSCO takes 2.6 to 2.8 times the shipped law's CPU** in groups of 50. Its calm drill takes 9.6 cores, and the plan assumes 10.2 before it doubles that.

## A quarter of the hour

    sudo bench/hour.py --seconds 780 --no-check

The target is an hour with 1,000 turbines under ROSCO, at most 10 cycles per million unserved, no stop, and level memory. We ran 13 minutes of it three times, with `5e4993db`.
**All three runs failed.** They had another 32-core AMD EPYC VM, which ran nothing else, but whose own host withheld far more CPU than in any drill above.
The records were not replayed, so these runs say nothing about wrong commands.

| Run | Withheld, s | Result |
|---|---|---|
| 1 | 550, or 2% | 16,749 unserved per million, and 80,251 stops that were released. `latched_stops`, which adds the operator's restart orders to the turbines that end stopped, was 33. All 3,000 replicas ended whole. |
| 2 | 2,532, or 9% | 435,633 cycles were missed in the first 59 s, before any fault. From 81 s on the script got no usable count. At the end the gateway gave no summary in 15 s, so there is no result. |
| 3 | 144, or 13% | The first start was not whole within the script's 15 s. |

In the first run, a host was dead from 195 to 585 s. Of 38,921 orders, 35,270 were saved, 70 refused, 3,578 unknown and 3 unanswered.

| Seconds | Cycles missed |
|---|---|
| 0 to 78 | 0 |
| 78 to 137 | 38,903 |
| 137 to 215, with the death | 0 |
| 215 to 332 | 416,097 |
| 332 to 410 | 0 |
| 410 to 585 | 630,834 |
| 585 to 683, after the return | 220,664 |
| 683 to 780 | 0 |

| | Host 1 | Host 2 | Each gateway | Plant |
|---|---|---|---|---|
| Cores | 3.98 | 3.84 | 0.54 | 1.68 |
| MiB, at about 430 s and 720 s | 260; 310 | 244; 308 | 104; 144 | 560; 927 |

- **We suspect the withheld CPU, and have not shown it.** The misses came in bursts, the first with no fault, and the runs grew worse as more was withheld. But we did not record when it was withheld.
  This build also has fixes that the drills above lack, and its machines have links of a limited rate.
- **Memory was not level.** It grew by 19 to 66%. We do not know whether the stops caused that, or whether a calm run grows too.
- **The script printed a false zero.** It printed 0 missed cycles for a while in the first run, and from 81 s on in the second. It took a reading that lacked the turbines' counters for no misses, and now keeps each turbine's highest.
  Its last reading works the same way, so trust a result of 0 only if every earlier line says 0 and the records were replayed. That is not mended.
