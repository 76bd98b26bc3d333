# Growth: stages in one file, and as few moves as will do

**The problem.** Every machine computes the schedule from the one config. Planned afresh, 400 turbines on 40 hosts have
865 of the 900 old replicas on another host than 300 on 30 had. Each move leaves a unit without redundancy for a moment,
so a new plan must start from the old one.

## Where the old plan comes from

| Option | For | Against |
|---|---|---|
| ship the finished plan beside the config | no planning on a machine | a second file of 1,200 placements, which nobody can read or check |
| consistent hashing | needs no history | no even load, leaders or bound on pairs |
| **list the stages in the config, and replay them** | one short file; a stage is appended, and comments stay | each start replays all stages; the search may never change its draws |

Only the last was built. Two stages at 400 turbines take 0.17 s to plan.

## What to move

A local search moves one replica, or exchanges two, and keeps whatever does not raise the cost
(`src/core/schedule/rebalance.cpp`). `tidal grow --check` prints its count beside a lower bound, which comes from
counting replicas and pairs (`fewest_moves`). From 300 turbines on 30 hosts, where the worst pair of hosts shares 3
units:

| Stage | Moves | Bound | Worst pair |
|---|---|---|---|
| to 400 on 40 | **0** | 0 | 8 |
| with `--worst-pair 5` | 39 | 38 | 5 |
| with `--worst-pair 3` | **83** | 83 | 3 |
| with `--worst-pair 2`, as a fresh plan has | 116 | 110 | 2 |
| to 400 on 40 in three zones | 12 | 12 | 10 |
| the same, with `--worst-pair 4`, as it had | 77 | 52 | 4 |
| to 400 on 40, all ten in a fourth zone | 200 | 0 | 3 |
| to 300 on 40 | 220 | 220 | 2 |
| retire a host | 30 | 30 | 4 |

The bound ignores zones. The fourth zone's 200 are needed, since it can take only one replica of each new unit.

**We guessed wrong** that growth needs moves. New turbines fit on new hosts with none. What that costs is the worst
pair, and whether 83 moves are worth it is the site's choice. So the default is the fewest moves, both figures are
printed, and one flag sets the bound.

A replica never moves to a host or zone that another replica of its unit is leaving. Replicas can then move in any
order, and no gateway needs to know one. The price: on three hosts no replica can move at all, so after retirements
there leaders may stay uneven. The verifier asks for even leaders only of a first plan.

## Handing it out

The config is the command's only state. `in_progress = true` keeps a moving replica's old host in the plan, with its
keys and its port. Deleting that line withdraws them. Machines one step apart work together, so there is no moment at
which all must switch.

- **Order matters once.** A unit that hears no other clock for 3 s after its turbine starts keeps a time of its own. So
  hosts reload before plants. No order does that if several machines each have both ([NEW-342](bugs/new-342.md)).
- **A plant gains no turbine.** Its threads, its records and the size of its store are fixed when it starts. A stage's
  turbines get a process of their own, which changes none of that.
- **A retired turbine keeps its entry** in every list, as `retired`. Scripts and the console index those lists by
  number.

## On real processes

`bench/maintenance/grow.py build`, on one machine of 32 cores: 43 `tidal host`, 200 setpoints a second at the first 300
turbines, `--worst-pair 3`. The command is killed half a second into the moves and run again. Then a host is retired.

| Run | Grow | Retire a host | Cycles missed | Latched stops | Setpoints saved | lost | refused | unknown |
|---|---|---|---|---|---|---|---|---|
| 43 machines | 3.6 s, then 4.1 s | 8.0 s | 0 | 0 | 4,399 | 0 | 2 | 6 |
| the same again | 3.4 s, then 3.6 s | 6.7 s | 0 | 0 | 3,818 | 0 | 0 | 0 |
| `tidal up`, not killed, and a turbine retired too | under 2 s | | 0 | 0 | 2,316 | 0 | 0 | 0 |

No gateway or plant restarted. The eight that were not saved fell in one pause of 0.7 s at the gateways, about a second
after the last reload. We did not find its cause.

An earlier run did not finish in its minute. Each reload planned three times, at 0.7 s a time, on cores that 40 hosts
share. A reload now plans once, and the search skips tries that are plainly worse, which gives the same plan four times
as fast.
