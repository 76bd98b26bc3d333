# Placing and naming groups

A [group](groups.md) is up to 50 turbines that share three controllers and a station. The planner had to place groups, name their
nodes and give them keys. One constraint ruled everything: a site's stores lie on the hosts that its plan chose, so with groups of one
no plan, address or key may change.

## Names

| Option | Why it lost or won |
|---|---|
| Number the groups from 0 | It needs a new kind of id in every frame, folder, keyring and record, and existing sites would have to be renamed. |
| **Name a node after its group's first unit** | A group of one has today's names with no special case. |

The price is that one name can stand for different things: turbine 0 alone, or the group of turbines 0 to 49. So a link's key is derived
with the sizes of both ends unless both are one, the size is in the timing fingerprint unless it is one, and `tidal init`, `tidal up` and
a reload refuse a new size. A group keeps its name when its first turbine is retired.

## Placement

The searches are the ones that placed units. They now treat a group as one unit that weighs its size. We did not write a second planner.

- **Cutting a station.** A station of 60 becomes groups of 50 and 10. Two of 30 would balance better, but would take two lanes on a host
  where 50 and 10 take little more than one, and a person could no longer tell a turbine's group by division.
- **Unequal groups.** The first placement evens out the number of groups, which is enough when all have one size. Otherwise the search of
  the stages runs on it, with moves that cost nothing. Eight stations of 60 on six hosts then give each host exactly 240 replicas.
- **When a load is even enough.** The search minimises the squares of the loads before it counts moves, so with weights it would move
  whole groups to gain a few replicas. It now takes no such move once two hosts are within the largest group of each other, which for groups
  of one is the old rule. Over 135 small arrays that grew twice, the second growth moved 5,978 replicas without that rule, and 130 with it.
- **Leaders.** We first gave leaders the same slack in a first plan. A host could then start out leading nothing, and ten more turbines
  moved 100 replicas to mend that. A first plan now evens out leaders as far as it can: 162 small growths moved 599 replicas before, and none after.
- **Retired turbines keep their weight** until the whole group is retired. Otherwise retiring a few turbines could move hundreds of others.
- **Lanes** are filled with the largest groups first. A spare's lanes take the groups in their order, so growth moves none. Dividing
  the first unit's number by 50, as before, could put 99 replicas in one lane once a short group has shifted the rest.
- **Distant peers** are between controllers, by the same two tours. An array of one group has none, as an array of one turbine had none.

What it costs: losing two hosts stops whole groups. On many small hosts that is at least 50 turbines, where it was two.

To check the constraint we compiled one program against the planner before and after the change. For 400 random configs, with zones,
spares, stations and up to three stages, it hashed the fingerprints, every address and the keys of the first 20 units. All 388 plans and
all 12 refusals were the same. The fingerprints that tests/schedule pins guard this from now on.

## Link rates

`tidal plan` adds up the links' budgets by machine. A station is allowed a fourth controller only if the site has a spare or is in a stage
that moves one, since that adds a third to its rate. A plant's stations are summed, because they share its address. A scenario instead gives each station a link of its own.

A drill applies `link_mbit_s` with queues in its shared memory. The sender takes a place in its own queue and the receiver's at once, and the
datagram waits for the longer. Queueing for one after the other would need a relay, or would let a slow sender reserve the receiver's future.

## The plant's shell

A plant runs one `Station` for each group. A turbine whose device is still booting sits out its station's wakes, and one with a refused
map is left out of it, so neither holds up the rest (`tests/system/real_group_test.py`).

With groups of 50 the plant took 8.5 µs for a turbine-cycle, at 500 turbines under `tidal up`. No function had more than 6% of a profile, and
the hottest instructions were first touches of memory: a turbine is 10 kB, and has left the cache since its last wake.

Timing one array after another showed nothing, because the machine was shared and the same build took from 8.2 to 16.7 µs. So we ran two
arrays of 200 turbines at once on the same four cores, three times for each change, and compared their plants' CPU time.

| Change | µs without, and with | Gain | Kept |
|---|---|---|---|
| None, as a control | 11.9, 12.6; 10.4, 10.3; 9.9, 10.2 | −6 to 1% | |
| Prefetch each turbine before the wake | 11.7, 10.1; 10.9, 9.8; 10.7, 9.8 | 8 to 14% | yes |
| The heap in huge pages | 12.4, 11.7; 8.6, 8.2; 7.2, 7.0 | 3 to 6% | no: it doubles the plant's memory, to 360 MB for 500 turbines |
| Link it as one static program, on top of the prefetch | 7.2, 6.7; 7.3, 6.7; 8.4, 7.8 | 6 to 8% | no: it adds 80 CPU-seconds to each build, and `tidal-turbine` loads drivers and cannot be static |

We had guessed that huge pages would gain most. What is left is spread over the rows' codec, the actuator, the sensors' monitor and the model.
