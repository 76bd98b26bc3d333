# Sizing hosts from the plan

## The problem

An engineer had to work out a host's size from tables of drills. A host that is too small sheds groups, and shows that only under load.

## The model

`core/schedule/host_needs.cpp` has the only copy of the figures. A host pays for each controller and for each replica, in every cycle. We fitted those two
to the drills of [groups of 50 and of one](cpu-of-a-group.md), at 13 and 80 µs a replica-cycle, and then looked at `tidal up` on three hosts of a busy machine.
CPU is the controllers' run time over 2 s. Memory is the PSS of the controllers and the supervisor, for all three hosts together.

| Turbines | Group | µs a replica-cycle | Model | MiB | Model, with one supervisor |
|---|---|---|---|---|---|
| 300 | 50 | 13.9 | 13.4 | 207 | 268 |
| 50 | 50 | 13.6 | 13.4 | 39 | 71 |
| 100 | 10 | 20.1 | 18.8 | 93 | 125 |
| 10 | 1 | 117 | 80 | 21 | 58 |

Under ROSCO, drills of 3 s took 381 KiB more for each replica in groups of 50, and 694 in groups of one. They took only 9 and 8 µs more, but their rotors had hardly
started. So the model adds 20 and 54 µs, from longer measurements of the library's host.

A nearly idle host pays more for each wake, but then it needs only a fraction of a core. The plan asks for twice the model, since the design wants hosts
at most half busy. A dead host adds no work to the others: with one dead for part of a drill, controllers took 3.5 cores, and 4.0 when calm.

We did not have the doctor time a replica's step on the machine itself. It may run beside controllers in service, and a step alone is a small part of the cost.
So a much slower processor passes the count of cores, and shows only in the doctor's wake-ups and missed cycles. The doctor does not read a container's quota either.

## Why groups of two ask for more bandwidth than groups of one

The two figures are not of one kind. When we measured this, a group of one had no budgets, so its figure was calm traffic with copies. It has since gained one for its backlogs. A larger group's is
the sum of its links' ceilings, and each ceiling holds whole datagrams however small the group is: two for checkpoints between controllers, and one to and from each gateway.
That is nearly all of a pair's budget, and a host has 25 times as many links as with groups of 50.

This is `tidal sim` with 200 turbines on three hosts, in stations of 50, while a host dies and returns empty. Rates include Ethernet's overhead.

| Group | The plan's Mbit/s for one host | The whole array's busiest 100 ms, in Mbit/s |
|---|---|---|
| 1 | 275 | 472 |
| 2 | 1,036 | 203 |
| 10 | 214 | 79 |
| 50 | 55 | 49 |

So groups of two really send less than half as much. We left the figure as it is, because it is the only bound that the links enforce, and a library with large
checkpoints can reach it. To lower it, a small group's link would have to save up its budget over several cycles for one datagram. That is not built.
