# Changing a unit while it runs

A dead host left 30 turbines without a third replica until a person came. Adding a turbine, changing the law or changing
the frame format stopped all 400. Each of these is a change to one unit at a time, so we looked for one mechanism.
`src/core/unit/reconfiguration.hpp` has the result.

## Where the change is kept

| Option | Why not, or why |
|---|---|
| Nowhere: a spare starts the dead host's processes, and is admitted like a restart | The spare needs the dead host's keys, so it can act for any replica at any time. And when the old host returns, two processes fight over each replica, and a cold start may take the old disk for the replica's own |
| As a setpoint, with a revision | Saving, the start lead and the audit trail would come free. But a spare's move has no client, so revisions would appear that nobody asked for, and every request and pending order would grow |
| **A `Configuration` in the saved state, changed by an input of its own** | Chosen. The hosts, the law and the format change by one rule: every replica that stays says in its vote that it is ready |

We built only the third. The first two were rejected on paper.

Putting readiness in the vote was what made one mechanism enough. "I hold that law", "I read that format" and "I hear
the new host, and have not heard the old one for 20 s" are all facts that only the replica itself knows. For a spare it
also means that both survivors decide.

## Which host speaks for a replica

A link's key now depends on the host at each end. So a node has one link for each host that may run a replica, and uses
only the assigned host's. All the others are candidates, whose frames are dropped in the endpoint, before any protocol
code sees them. Every header carries the unit's assignment, which costs 16 bytes a frame and no new message: the
turbine, the gateways and a returning host all learn of a move from frames that they get anyway.

A spare that is not assigned a replica is not believed about which host is. Any other host of the plan is believed, even
one whose replica has moved away. Otherwise a gateway that restarts after all three replicas have moved would have
nobody to believe. For the same reason a unit keeps one replica off the spares.

## Wrong guesses

The first design said that a move is only a restart at another address. That is true of the agreement and false of the
disks. The model lost an acknowledged setpoint in five ways, each with one lost disk and a power cut
([model-check.md](model-check.md)). We had seen two of them on paper and judged them too unlikely to matter.

- The old host's evicted process asked to join again, and was admitted, before the links had turned.
- A replica that restarted took the new hosts from its own disk, which announced a move that only one disk knew of.
- The new host acknowledged a setpoint before both others had saved the assignment that named it.
- A cold start went back to the old hosts, and a late header then went forward again.
- A cold-start promise from the old host still counted after the proposer had heard of the new one.

Hence the four steps, with two disk writes, and the rule that a cold start carries a move on. The model also found an
older hole that needs no move: a leader could count a late vote after it had sent its cold-start promise, and
acknowledge a setpoint that the promise lacked.

We also meant to announce a new assignment with every change of law or format. Then a failing disk would have blocked
every admission after a change of law. An assignment now has a date of its own, which stays zero on a site that has
never moved a replica.

## When a spare steps in

A unit cannot tell a dead host from a dead process, or one dead host from a broken switch. So replicas report silent
peers to each spare, whose monitor adds the reports up by host. It only starts candidates, so a monitor that is wrong or
dead can waste or withhold a spare, but cannot cause a wrong answer. It counts a host among the dead when a quarter of
its replicas are silent, but replaces it only at half. With one threshold, a failure of many hosts could pass for the
failure of one, since it also takes away those who would report it.

Left as it is: a spare ignores zones.

## Five seeds in 100,000

A campaign on `181a966` found two faults of the replica, which both concern when a spare may step in, and two of the
checker.

| Seed | Cause | Change |
|---|---|---|
| 7160270105092596 | Both survivors' clocks leapt forward and back, and each leap forward counted as silence. A spare got the replica after 52 cycles, not 67 | A clock that goes back takes its cycles off the count |
| 7160270105058489 | A replica could no longer send while the plant was away. The first step after that marked it present, for a vote that was 121 cycles old | An old vote counts only if its sender has been heard in the last ten cycles |
| 7160270105005582, 7160270105095190 | A move waited six and seven seconds for a disk with one fault after another, as it must. The checker allowed only for faults that began in the first two | A disk fault excuses its own cycles for as long as the replica is vacant |
| 7160270105001492 | The plant died before a moved replica had been admitted, and a second replica died before it sampled again. The checker did not count the moved replica as lost | The move counts as a restart at that moment would |

## On separate machines

One run of `f116052` on rented 4-core VMs: 20 turbines on four hosts and a spare, a cycle of 15 ms, `spare_after_s = 5`,
and 100 setpoints a second ([commands](../bench/machines/README.md)). The hypervisor withheld 73 s in all. Each power
cut dropped that machine's unsynced writes.

| Step | What came of it |
|---|---|
| Host 1 loses power | Its 15 replicas were reintegrated on the spare 5.3 s later |
| It returns with its disk | It is shown as up and replaced, and holds nothing |
| `tidal hand-back` | Each replica was out for about six cycles |
| Host 2 loses power | Its replicas were reintegrated on the spare 5.3 s later |
| Every host loses power. Host 2 returns with its old disk, and the spare 6 s after the rest | The 15 units waited for the spare, and did not cold-start with host 2. All 20 turbines had stopped, and needed a restart |

No cycle was missed from the first cut until the blackout. Before it, 26 were, one at a time and at two moments.
`tidal check` found no broken promise, and none of 8,539 saved setpoints was lost. The 1,399 whose outcome was unknown
were sent during the blackout.

## The last campaign

300,000 fresh seeds on `5edd31e` (from 7160270107000000), with spares, stages, laws and upgrades among the other faults,
gave six failures. We traced each, and none is a fault of the system.

| Seed, after 7160270107 | Reported | What happened |
|---|---|---|
| 144567, 205138 | no recovery | An upgrade's restarts overlapped corrupted disks, so two disks were lost. The unit rightly waited for an engineer, and the generated scenario had none. It now has one |
| 068931 | P5, commanded while unsynchronized | The replica was synchronized 34 µs before it sent. The checker dates the command by a turbine whose clock was being stepped |
| 092282 | P5, synchronized but far off | A new turbine's replica started on an oscillator 5% off, and noticed within a cycle. The checker counts its time to notice from the fault, which began before the process did |
| 229133 | P5, synchronized but far off | Its turbine had been retired |
| 096785 | no cycle to judge | Its turbine was retired 3 ms into the run |

The last four still fail. We did not loosen the checker for them.

## What it cost

`1fd7268` and `59012f1` in turn, three times each, at 400 turbines with no spare. In steady state the controllers took
7.1, 7.1 and 7.3 cores before, and 7.6, 7.8 and 7.7 after: 8% more. Each has 271 KiB in place of 250. We have not looked
for where that goes. The header, each link and the state have all grown, and a checksum covers the last two at every
wake.
