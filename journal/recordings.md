# Every cycle around a stop

A stop's black box had every cycle for only a second on each side, and one cycle in each second beyond. A commissioning engineer could not see a gust build up,
or a sensor go bad. It also cost a gateway one JSON row for each entry, which is two or three million rows when 10,000 turbines stop.

The aim was every signal of every cycle, from 60 s before a stop to 30 s after, for a whole farm at once, and at no cost to the control cycle.

## Where to keep the minute

| Option | Verdict |
|---|---|
| Stream every cycle to the gateways | Not built. It adds to the calm traffic, and loses the stops that matter most, in which the replicas are gone. |
| In the replicas | Not built, for the second reason. Their checksummed memory would grow too. |
| A ring of raw rows on the cycle's thread | Not built. It must be sized for the worst case, which is 0.9 MB for 90 s and 5 MB with 64 inputs, and a second stop needs a second ring. |
| The cycle's thread copies each row into a queue, and an ordinary thread packs it | Chosen. A recording of the simulated turbine takes 42 kB, which is 4.7 bytes a cycle. |

A recording is then one file that never changes and names its own columns. The plant stores it, sends it and a gateway stores it, without any of them reading its rows.

## How it travels

| Option | Verdict |
|---|---|
| In samples and reports, as the black box does | Not built. At one entry in three cycles, 9,001 take 270 s for each round, and they rank as samples. |
| A TCP port on the plant | Not built. It needs keys, a firewall rule and a rate limit of its own, and would not yield to the links' budgets. |
| The gateway asks for parts, and one replica passes them on | Chosen. The replica keeps nothing, the gateway repeats what is lost, and nothing is sent in calm. A trace and a trigger are two more questions on the same path. |

Being the last class is not enough, since a frame may begin on any credit. Parts would keep a link's credit at zero, and the burst of 50 reports in every tenth cycle would be dropped.
So a part leaves only while the link's saved credit is untouched. `LinkToAGateway.SendsRecordingsOnlyInWhatReportsLeave` holds that.

## What it costs

These are single runs of `bench/recordings.py`, on a 32-core machine that was building at the same time. It pauses every controller for 2 s, restarts the farm, and waits for both gateways.

| Turbines, in groups of 50 | Fetching, s | Cycles missed meanwhile | Gateways' cores, calm and fetching | Files, MB | Rows in each of ten exports |
|---|---|---|---|---|---|
| 100 | 42.5 | 500 | 0.10, 0.14 | 4.3 | 8,995 |
| 100 | 41.6 | 0 | 0.09, 0.11 | 4.3 | 9,001 |
| 1,000 | 52.3 | 0 | 0.29, 0.51 | 42.3 | 9,001 |

In the first run every turbine lacked the same number of rows, and missed five cycles later. That looks like two stalls of the machine, whose load was about 100, but no witness ran to prove it.
At 200 calm turbines the plant took 0.24 cores and 100 MB, where it had taken 0.20 and 78 (one run each), so recording costs it about 2 µs a turbine-cycle.
An export took 0.1 to 0.4 s. The sizes for 64 noisy inputs in the manual are reckoned, and not measured. With 64 of the simulator's smooth ones, a recording took 81 kB.
After a farm-wide stop, triggered recordings first held up those of stops, since all were fetched in the order of their ids. Stops now go first.

## What stays

The black box still travels. It tells a gateway of a stop that came and went while it was away, and it gives `/api/v1/stops/ID` its answer within seconds. History now packs the entries that a
turbine sends in one second into one compressed row, which makes about ten rows for a stop in the place of up to 301. Earlier releases' rows are still read. Sending only the latch, and serving that route
from the recording, would delete most of the black box. It would change the turbine's side, and that route would answer half a minute later.

## Replay

`tidal law test --recording` gives the recorded flow to the simulated rotor, in closed loop. Feeding a law the recorded sensors instead would show only its first different command, since the rotor
would not answer. A recording has no law's memory, so each law gets two minutes to start the rotor in the first flow. Under the law that made it, a replay repeats an overspeed to within 0.1 s,
and a turbulent run's energy to within 1% (`tests/law/replay_test.cpp`). That shows the replay's own fidelity, since both use the same rotor.

## Wrong guesses

- The example turbine dropped a whole frame for one row of an unknown kind. In a group of one, a gateway's question can share a frame with a vote, so asking would have cost such a turbine its command.
  The specification now says to skip the row.
- I expected a recording to equal OpenFAST's log at the same instant. The PLC's cycle of delay shifts it by 10 ms. Pitch and power also pass between the programs a step late, which shows as
  0.1° and 2.3 kW. The test's first tolerances, 0.02° and 100 W, allowed for neither. OpenFAST also logs the brake as the generator, so power is compared only until the brake closes.
- `tidal history` failed on a mean whose limit was unknown, as it is while a unit has no majority. An older test met that by chance, and it is mended.
