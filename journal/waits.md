# What users wait for

`python3 -m bench.waits` fills the stores with a month of history, 400 days of energy and a skewed audit trail, and times each
feature. The machine was very busy (a load of 80 to 130 on 32 cores), and the files were in memory.

At 24 turbines, before any change: most HTTP reads and all of Modbus took under 4 ms, history and reports up to 27 ms, a reading
command 17 to 46 ms, start-up 0.9 s, the console 0.9 s from the login, a backup 1.4 s, a rollout 3.4 s, and the OPC UA bridge 5.7 s
from its start to a client's having every value. `tidal check` took 0.7 s for 18 s of records.

Four things grew faster than their work, or wasted most of it:

| What | Cause | Before | After |
|---|---|---|---|
| `tidal restore --setpoints`, 150 turbines at a 20 ms cycle | one order after another, for each distinct value and each lock; now 32 at a time | 10.5 s | 0.8 s |
| searching 100,000 orders for a word | every entry was parsed; now only those whose stored text has the word | 2.5, 3.8 s | 0.6, 0.4 s |
| a year's report | 730,000 rows were copied three times; now they are added up as they are read | 2.4, 4.0 s | 1.7, 0.6 s |
| … for one turbine | it passed over every turbine's rows | 71, 222 ms | 14, 9 ms |
| a day of one turbine's history | likewise | 258, 298 ms | 133, 80 ms |

All but the first are of a gateway for 2,000 turbines with no array behind it, in turns. An index by turbine would also have cured
the last two, but each second's writes would then touch a page for each turbine. The queries hop along the present key instead.

`tidal audit` used to stop after 4 MB of the trail, and tell its user to ask again: 2,000 times for a full one. Now it asks.

**Left as it is.**
- A search still reads the trail, so one that finds nothing in a full 8 GB would take about a minute.
- A gateway checks all of its history file when it starts. At 2,000 turbines the first chart waits 4 to 6 s for that, and orders do not.
- A turbine's events are found among all turbines', of which 250,000 of a kind are kept.
- A rollout watches each batch for 100 cycles, and a backup waits 80 for older reports to lapse. Both are on purpose.

**Not measured.** A real array of 2,000, even at a 100 ms cycle, took 41 s to start on that machine, and the run was given up.
So the status, the console, Modbus, OPC UA, a rollout and `tidal check` were timed only at 24 and 150 turbines.
[Later runs](../docs/performance.md#what-users-wait-for) timed most of them at 1,000.

## 2,000 turbines at a 200 ms cycle

At 1,000 turbines the benchmark's OPC UA client asked for 12,010 variables in one request, and the bridge's stack allows and
advertises 10,000. The client now splits its request, and got every value of 2,000 turbines.

This is one run of `python3 -m bench.waits --turbines 2000 --cycle-ms 200` with the programs of `022c1c42`. The whole site had five
cores of a shared machine, whose load passed 1,000. So the figures show that each feature ends, and not how it grows.

| | Seconds |
|---|---|
| Start-up, with full stores * | 60 |
| The status, by HTTP; command line; Modbus | 0.003; 0.093; 0.60 |
| A day of a turbine's history | 0.54 |
| A year's report | 2.4 |
| Searching the whole trail, for a word; a user; a turbine | 6.1; 12; 12 |
| `tidal curtail` * | 5.2 |
| A backup *, of which 16 s wait for older reports to lapse | 62 |
| Restoring setpoints *; ledgers | 64; 28 |
| A law's rollout *, of which 160 s watch its eight batches | 322 |
| OPC UA, from the bridge's start to every value | 21 |

Those with a star wait for cycles, which were 20 times as long as usual. The bridge lost its stream while the client subscribed, so
some values were Bad. The run then failed: the client's order to delete its account waited too long, and was refused. So the
console's figure was not printed, and `tidal check` did not run.
