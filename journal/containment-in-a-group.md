# Keeping one unit from taking its group with it

## The problem

A process for each replica gave isolation for nothing. In a group, one failed `ensure` would end all three controllers alike, since replicas are deterministic, and
cold-start 50 turbines. One slow replica would make 49 votes late. [The promises](../docs/promises.md#what-a-group-shares) say what holds now.

## A broken invariant

| Option | Why not, or why |
|---|---|
| Jump out of the handler of SIGABRT, as the law's guard does | It skips destructors, and may leave the allocator's lock held |
| Always throw from `ensure` | The gateway's coroutines and futures would catch what must abort |
| **Throw only inside a `Containment`** | It costs one thread-local counter, which is the core's only global |

The controller drops that replica, and builds another from its last saved state. The wait doubles from nothing to 10 s, so a replica that always breaks is tried 11 times in 20 s.
If it breaks before its answers are posted, its state is not saved. If it breaks later, the state is saved all the same, since answers that rest on it may be waiting.

The simulator gives its controllers no `UnitWatch`, so a broken invariant still aborts it. Otherwise a campaign would hide the bugs that it is there to find.

## A crash or a hang

The controller notes in its mailbox which unit it is using. The supervisor knows how the process ended, so no signal handler is needed, and a SIGKILL blames nobody.

Our first rule also blamed the running unit whenever the process was killed as hung. A trial of pauses showed the flaw: of four controllers that were paused for over 10 s,
two came back without a sound unit. Now a hang counts only if the process was running when it was killed.

The unit stays out until the service restarts. A timed retry looks kinder, but a lone replica has no majority, and may not reach the bug. Two would then crash together, at each retry.
The price is that a crash by chance leaves one turbine with two replicas until a person acts.

## CPU

The core reads no clock, so the shell lends it one between units. That costs 2% of a controller's CPU, and a group of one does not pay it.

- A replica whose turn took over a quarter of a slot goes after the others for 100 passes. Joiners go last.
- A wake ends after two slots, its votes leave, and it asks to go on. The next two may take three and four, because a lane allows three wakes in a cycle.
- All the wakes of one pass share one batch of saves. With a batch for each wake, the first units would keep the disk from the last under steady orders.
- A controller keeps the joiner's priority until most of its replicas have joined. At first one was enough, and the other 49 then caught up at full priority.

**Shedding did not carry over as we had assumed.** The lanes of a core kept one order by telling each other of the replicas that they had left waiting. A lane with one group
leaves none waiting, so the lanes simply took turns. A test of eight groups on a core with time for six served every group in 166 of 200 cycles. A lane now posts its
group's rank before it sleeps, and the lowest five are served in at least 195.

The hosts of a drill share cores but no order, so an overloaded drill still makes all groups late ([cpu-of-a-group](cpu-of-a-group.md)).

## Tests

`AWatchedController` in tests/unit/group_test.cpp holds the decisions, in virtual time, and a planted bug shows that each test can fail. `AGroupWithABug` in
tests/system/service/groups_test.cpp breaks, crashes, hangs, pauses and kills real controllers.
