# Reading a large farm

At 6deda3e0, both gateways took 1.7 cores for 2,000 turbines with 40 watchers and 200 orders a second. At 4,000 they left 28% of orders
unsaved. The target was 1.5 cores at 4,000, with an aim of 0.7, and that no reading should delay a stop.

    sed 's/turbines = 1000/turbines = 4000/; s/duration_s = 8/duration_s = 12/' bench/scenarios/groups-calm.toml > /tmp/g.toml
    build/tidal-gateway-bench /tmp/g.toml --out /tmp/g

That benchmark's stand-in now speaks for groups. At 2,000 it gave 1.65 cores, where a real drill gave 1.68.
**Every figure here is from a 32-core VM whose load was 20 to 240.** A gateway that is starved shares more answers, and so looks cheaper than it is.

## Where the time went

The profile was flat, and nearly all of it was waiting for memory. A report has 2 KB, the view kept 7 KB for each turbine, and the witness 3 KB.
The columns are shares of two profiles at 4,000: of 2.09 cores before, when the gateways could not keep up, and of 1.90 after, when they could.
The changes were measured together, so each row's share is all that is known of its own gain.

| Part | Before | After | What changed |
|---|---|---|---|
| The witness, for each report | 12.8% | 7.6% | It returns early when a disk repeats the state that it has recorded. |
| The energy log | 10.6% | 2.0% | A span that has only grown is written in its turn, about 400 a second. |
| Writing the status | 10.6% | 6.9% | It is appended inline, and kept in pieces of 100 turbines. |
| `ArrayView::turbine`, for all its callers | 7.0% | 5.4% | It reads a gist of each report, and no longer the reports. |
| Reading energy, and finding events | 5.3% | 3.1% | Vectors replace maps that were built ten times a second. |
| Sending | 5.8% | 12.5% | Nothing: more answers were sent. It is now on a thread of its own. |

Three changes followed: prefetching the next unit's records, the witness's new file, and fewer lock comparisons. Reports then took 18% in all, where they had taken 25%.
Prefetching was not measured cleanly by itself. Every run below saved every order. The old build, run between the two at the highest load, left 1,625 of 1,681 unsaved.

| The machine's load | Cores of both gateways | The status, median | Orders answered, p99 |
|---|---|---|---|
| 35 | **1.74; 1.64** | 2.5; 2.0 ms | 56; 57 ms |
| about 35, with some starving | 1.41; 1.38 | 16; 15 ms | 218; 271 ms |
| 100 | 1.19; 1.24 | 37; 51 ms | 369; 419 ms |
| 240 | 1.12; 0.91 | 102; 79 ms | 2.5; 1.5 s |

**The target of 1.5 cores is missed,** since only the first row kept up promptly. A quiet machine was not measured. What is left: reports 18%, sending 17%, writing the status 8%,
the snapshot and alarms 8%, the ledgers' files 7%, energy 5%. Forty watchers take 680 MB of status a second, and copying that into sockets alone costs 0.24 cores.
To try: one set of turbines' views for the status, the snapshot, energy and the export limit, which now make one each (7%), and prefetching in the links (5%).
At 10,000 turbines and 10 ms the gateways fell behind ([READ-1](bugs/read-1.md)).

Huge pages gained nothing (1.547 and 1.546 cores at 2,000, with `glibc.malloc.hugetlb=1`). Compression was not tried: by arithmetic, deflating the status twenty times a second costs what it saves.

## Which work leaves the loop

The plan was to apply reports on another thread than stops. **That was not done.** The known stops and the witness go by the order in which reports, seals and answers
arrive, and a stop needs the view to choose its expiry. A second thread could have taken only the decoding, a third of a report's cost, and would have shared each link's state with the sender.
So the loop keeps the work that depends on the farm's size, and loses most of what depends on the number of watchers:

- `SharedReads` gives the status, summary, cluster and metrics a fifth of the loop at most, and one answer serves all who wait. The cycles have a fifth of their own,
  since a client may need them for a stop. Each answer is made after its callers asked, so a read still shows a saved order.
- `LongWrites` takes over a connection's socket for a body of more than 64 KB. A second descriptor would have been simpler, but 900 connections leave no room for those.
- The stream's frame is written on a worker, from the snapshot.

A stop can still wait behind one whole-farm pass, which the profile puts at 2 to 5 ms for 4,000 turbines. The routes for locks, parameters and hosts, and Modbus, are not paced.

One assertion went with the status's single text. `TheApi.UpdatesTheTotals…` held that an order rewrites no other turbine's line.
`ALargeFarmsStatus.ShowsANewSetpointAtOnce…` holds that it rewrites no other piece, and that the result equals a status written afresh.

## The console

With 4,000 turbines at a 100 ms cycle, in Chromium, one run each:

| | One grid | Sheets |
|---|---|---|
| From the login to the turbines | 2.6 s | 1.2 s |
| Selecting the one that is switched off | 11 s | 0.2 s |
| Stopping another by its name, until *Applied* | 2.2 s | 0.6 s |
| The page's thread is busy: Array; Cluster; Energy | 69%; 31%; 75% | 21%; 15%; 8% |

Tables now draw 500 rows until asked for more. The console and the OPC UA bridge searched a frame's whole text again for each part that arrived, and the bridge searched the list of stops for each turbine.
The bridge otherwise grows with the farm: 360 MB for 1,000 turbines with a client, and 740 MB and 22 s to start for 4,000 without one.

## Keys

Each spare's instance looked through all units for its host's controllers. With four spares and groups of one, `tidal init` took 0.15, 3.0 and 16.4 s of CPU for 400, 4,000 and 10,000 turbines.
It now takes 0.07, 0.83 and 1.8 s, and writes the same keyrings. In groups of 50 it already took only 0.23 s for 10,000.

## The checker

It already sorted a long run into bundles on disk. But a bundle takes sixteen times as much in memory, not ten, and sixteen were read at once, whatever their size.
Bundles are now of 8 MB, and those that are read together may take an eighth of the machine's memory. For 30 s of 1,000 turbines (226 MB), memory fell from 3.6 to 2.2 GiB.
That run is now sorted, so its CPU rose from 31 to 55 s, while its wall time stayed at 15 s. The report is the same. Keeping each held state's key beside it saved 3 s of CPU by itself.
No hour was checked. By arithmetic it has 27 GB, needs as much disk again, and takes 0.9 GB for each thread, and up to 1.7 GB for the clocks' skews.

## What users wait for

`python3 -m bench.waits`, now in groups of 50 on three hosts, on eight shared cores. The larger ran with `--turbines 1000 --cycle-ms 50`, and the rows with a star wait for cycles.

| Seconds | 24 | 1,000 |
|---|---|---|
| Start-up, with empty stores; full * | 0.7; 0.7 | 4.4; 28 |
| The status, by HTTP; command line; Modbus | 0.0003; 0.014; 0.002 | 0.001; 0.049; 0.063 |
| /metrics | 0.0006 | 0.009 |
| A day of a turbine's history | 0.037 | 0.10 |
| A year's report | 0.010 | 0.45 |
| Searching the whole trail | 0.75 | 1.0 |
| `tidal curtail` * | 0.11 | 0.47 |
| A backup * | 5.1 | 13 |
| Restoring setpoints *; ledgers | 2.2; 9.8 | 13; 17 |
| A law's rollout * | 3.4 | 52 |
| The console, from the login to the turbines | 0.83 | 0.78 |
| OPC UA, from the bridge's start to every value | 6.7 | 12 |
| `tidal check`, of 35 s; of 138 s | 1.2 | 19 |

The 28 s of start-up were not traced. **The run of 10,000 did not start.** Each replica had a thread that watched the folder of laws, and 30,000 of those used up the machine's 32,768 process ids.
