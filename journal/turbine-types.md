# Several types of turbine in one farm

## The problem

A trial commissioning showed that Tidal ran one model of turbine. MeyGen's first four turbines are of two makes, and one of them reaches its
rated power above 3 m/s, where the shipped laws parked it: the water's density, cut-in and cut-out were constants. Ratings and signals were
also in the fingerprint that every link checks, so one new sensor took a stop of the whole farm. [docs/types.md](../docs/types.md) describes what replaced that.

## Where a disagreement shows

A step reads the ratings and knows a signal by its position, so the four parts of one unit must agree on both. Nobody else need.

| Option | Why not, or why |
|---|---|
| Keep them in the link's fingerprint, for each unit | The units of a [group](groups.md) share one link, so one retyped turbine would cut off 49 others. |
| Decide the type in the unit's log, like a law | The turbine's own interface must change too, with its map, and it has no vote. A catalog of signals does not fit a frame. |
| A tag in each sample and report | Chosen. It is a 32-bit hash of the ratings and signals, and zero for the reference model. |

A replica drops a sample with another tag, as if it were lost, and takes a backlog only after a sample of its own type. So it never steps an
entry of another type, whatever the order in which machines are reloaded. A test tries all 24 orders. A gateway drops a report with
another tag, and raises `types_differ`. Records carry the tag, so the checker replays each sample under the type that it had.

## Changing one turbine in a running process

A controller builds that one replica again from its disk. A plant takes the turbine out of its station between two wakes, builds the
new one on another thread, and puts it back once its state is saved. The new one then waits out the old one's lease of cycles, so the turbine is without commands for 1.6 s.

At first the new turbine was given the old one's proof only in memory, as after a crash. Its unit could not tell that no cycle was
unaccounted for, and leapt an hour ahead of the array. That was safe, but `tidal check` showed a skew of 3,600 s. It now also gets the final state, as after a clean stop.

## At 1,000 turbines

This is one run of `tidal up`, in groups of 50 on three hosts, on four cores of a busy machine. Those cores could not hold a cycle of 10 ms: every turbine
stopped in our one try, and we did not note whether that came before the edit. So the cycle was 50 ms. The times run from saving the config, and were polled every 0.2 s.

| Change | Commanded again, by three replicas | Cycles that the others missed |
|---|---|---|
| One turbine becomes 1.5 MW | 2.5 s | 0 |
| 300 become 5 MW | 2.7 s | 0 |

`tidal curtail 60` then took 0.5 s for all three types.

## What scales, and what does not

- The shipped laws' flows and the simulated sea scale with the cut-out. Their ramps scale above 3 MW, so that the quickest sheds any load in 20 s.
- Saved shares of the export limit stay equal in watts, since one order carries one share. The live allowances follow what each turbine can give. With four of
  500 kW, two of 1.5 MW and one of 5 MW, the 10 s means over 300 s were from 0.35% to 0.67% under limits of 10%, 50% and 80%.
- A Modbus register of 0.1 kW ends at 3.2 MW. Larger turbines have steps ten times as large, and no existing site's registers change.
- A scenario keeps one type. The simulator's faults and its checks are for each unit, so a mixed farm would add little there.

## Tests that changed

| Test | It held | It now holds, with |
|---|---|---|
| `OtherRatings.ComeFromTheConfigAndMakeNodesRefuseEachOther` | Other ratings change the links' fingerprint. | Renamed `...AndMakeAnotherType`: they change the tag. `AReplicaOfAnotherType.*` and `ATurbine.IsCommandedAgainOnlyOnceItsWholeUnitHasItsNewType` hold that such nodes work with no other. |
| `ASitesSignals.SurviveItsConfigAndChangeOnlyWithAStopOfTheArray` | A reload with other signals is refused. | Renamed `...AndChangeTheTypeOfItsTurbines`. The same two tests, and `types_test.py`. |
| `SiteStage.IsAcceptedByARunningMachineOnlyIfItIsNewer` | A reload with other ratings is refused. | It is accepted. Other timing is still refused. |
| `Plan.IsTheSameWithEveryCompiler` | A fingerprint with the ratings in it. | The one without. |
| The OPC UA bridge "widens the range of the farm's power" | The range follows the count of turbines. | It follows `rated_w`, which the test's frame now has too. |
