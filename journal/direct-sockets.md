# Each controller has its own sockets

**Problem.** [Lanes](communication-controller.md) packed the frames of 50 processes into few datagrams. A group's controller now does that by itself, so
a lane only added a process, a hop through shared memory, a second tag and a guardian. This entry is about the real processes.

**Method.** Drills ran on a 32-core VM with a load average of 40 to 160, from compilers and other drills. Each figure is one run, so trust only ratios within a table.

## Where a controller runs

The design was to leave placement to the kernel. These are `tidal drill scenarios/calm.toml`, 400 turbines in 1,200 processes, and `scenarios/slow-core.toml`.

| Placement | `calm`: controllers' cores | `slow-core`: cores; missed for each fault; worst gap; stops |
|---|---|---|
| 2826b930, with lanes | 8.10 | |
| never pinned | 16.67 | 14.08; 0; 2; 0 |
| pinned, but unpinned for a second once a slot late | 10.18 | 10.19; 0.7; 2; 0 |

Both runs of `slow-core` broke P7, and both of `calm` without lanes broke P4, while other drills shared the cores. With the final rules, `slow-core` kept every promise: 7.87 cores, 0.2 missed for each fault, a worst gap of 1, and no stop.

The kernel's placement copes best with a slow core, but costs over half as much CPU again, and the start took 3.9 s in place of 1.1. One timer interrupt wakes a dozen
controllers, and the kernel then pushes each to an idle core. So a controller has a home core, and roams only while it is late. That needs no guardian, no fallback cores and no relief cores.

Later, three runs in turn gave these:

| | Controllers' cores |
|---|---|
| 2826b930 | 7.96 |
| roaming from two slots late, equal priorities while the host keeps up, and the port's pages in the prefetched set | 8.58 |
| … and controllers of one phase share a core in runs of twelve | **7.75** |

The runs gain a tenth by themselves, since the kernel's network code is then in the cache. The three changes of the second row together took the ratio from 1.26 to 1.08, and were not measured apart.

That gain holds only while few controllers are late. With the final code, and 1.7 to 2.7 s of steal time in each run of 4 s, `calm` took 10.19 and 10.77 cores around a run of 2826b930 that took 9.21. That is 1.11 and 1.17 times,
and **misses the target of 1.1**. Those runs also missed 178 and 131 single cycles, 105 and 24 of them with the plant late, where 2826b930 missed none.

**A core that stops altogether** looks idle to the kernel, and a controller that is pinned there never runs, so it cannot leave. Hypervisors do that for half a second. So a small part of the
guardian stays: `CoreRescue` looks five times a cycle for controllers that have overslept, and takes their core from their mask. It misses one that is in a wake ([ROAM-1](bugs/roam-1.md)).

## Shedding

Fixed priorities by group made the last groups miss cycles in the simulator, on a core that was only 85% busy. So controllers are equals until one has waited for 70% of a cycle.

Priorities alone let real-time threads take a whole core, which Linux punishes ([SHED-2](bugs/shed-2.md)). Lanes rested once they were behind, which missed a core that just kept up. Now the supervisor adds
up the controllers' CPU time in the order of their groups, and makes those beyond nine tenths ordinary threads. That level follows a measured load, which we once rejected because it outlasts its cause. But an
ordinary thread still runs whenever there is time, and only a load that lasts through two polls counts.

## 4,000 turbines

`bench/scenarios/groups-server-returns.toml` with 4,000 turbines ran once while the machine was idle. Every promise held, and no turbine stopped. It missed 50 of 3,440,000 cycles, with no gap over one. Controllers took 10.5 cores
and plants 4.7. But the start took 8.1 s, the empty host's replicas 1.4 s to rejoin (p99), and operators got only 1,776 of 4,299 views.

In two runs at a load average of about 95, the array did not start within 30 s. In the second, 28 of the 240 controllers had been shed. A shed controller is an ordinary thread, and there it competed with compilers.

The drills of SCALE-2, SCALE-3, LISTED-28 and LISTED-37 were not run.

## What went wrong

**Roaming fed itself.** A stall of the whole machine made all 1,200 controllers late, so all roamed, which doubled their CPU time and kept them late. Five of the test suite's drills of 400 turbines failed so, while smaller ones
never showed it. Now only about a seventh may roam at once (`RoamingPermit`), and the supervisor rescues at most 125 a second. These are 400 turbines on an idle machine, with all hosts paused for 15 ms eight times:

| | Controllers' cores | Missed cycles | Worst gap | Stops |
|---|---|---|---|---|
| all may roam | 18.13 | 10,521 | 261 | 250 |
| **a seventh may** | 9.07 | 4,090 | 2 | 0 |
| … with the faster rescue below, and 1 s of steal time | 10.67 | 4,396 | 2 | 9, none needless |

**The rescue was too slow.** Looking twice a cycle, it freed a controller after 5 to 10 ms, which cost that cycle. `Drills.TheLastTwoReplicasMigrateFromAStolenCore` then failed 5 runs of 11. Looking five times a cycle,
it failed 2 of 8, since a first move that was refused or did not help was tried again only after 100 ms. Tries now come after 1, 2, 4 and 8 looks, and so on, and half of the moves are kept for the later tries. It then passed 12 of 12, ten with no cycle missed.

A controller that spun was at first only lowered, so the kernel killed it after 25 cycles, and the supervisor could not blame the unit that was running. It now becomes an ordinary thread, as under the guardian.

## Not done

- **`sendmmsg`.** A frame no longer states how long it waited, so it must leave as it is stamped. In a profile, entering the call was about 2% of a controller's time, and the rest is paid for each datagram.
- **Sending answers from the saver's thread.** It wakes the controller instead, which sends the held frames and sleeps again. So only one thread uses a socket.

## A drill's excuses

A stall used to excuse every replica that was pinned to its core. Now it excuses only a controller that was over a slot late on that core, during the stall or the cycle after it. Time that was withheld in
pieces, or stolen, counts for a core's own controllers as before, even in a second for which they roam, and for its late visitors.

## Tests that went with their mechanism

| Deleted | What now holds its behaviour |
|---|---|
| `LaneSchedule`'s quotas and its wait for a sample | `AControllersPace.*` |
| `LanesOnOneCore.LeaveATwentieth…`, both | `CpuBudget.LeavesLinuxItsTwentiethThoughAllControllersJustKeepUp` |
| `ALane.WakesNoReplicaWhileALowerTurbineWaits…` | `Precedence.*`, `CpuBudget.ShedsOnlyTheHighestGroupsAndTellsAllOfIt`, and the simulator's `SharedCores.*` |
| `LaneGuardian`'s demotions | `ACycleThread.ThatSpinsDropsBelowAllOthers…`, and the spinner in `AnAbusedHost` |
| `LaneGuardian`'s moves, `ALaneWithAFullFallback.*`, `WakeDeadline.*`, and `CorePlan`'s fallbacks | `CoreRescue.*`, `ACycleThread.Roams…`, `AControllersPace.CallsItLate…`, `CorePlan.ALateControllerMayRoam…`, and the drill of a stolen core |
| `HangWatch.KillsAReplicaAndACommunicationController…` | `ControllerWatch.KillsAControllerThatHangs…` |
| `AnAbusedLane.IsRestartedUnderItsRunningReplicas…`, both | `AnAbusedHost.RestartsAControllerThatHangsAndNoOther`, and `Host.…AKilledControllerComesBack` |
| the mailbox's fuzzer, and the scribbled call | The scribbler in `AnAbusedHost`. A supervisor now reads only three numbers from a controller |
| `ALane.TellsAReplicaWhenItSent…`, and `LatenessMeter`'s late sending | A wake is now timed after its frames have left |
| `ALaneWithoutRealTimePriority.*` | A controller yields only after a long pause |
| `StallDetector.ANodeThat…`, all four | `StallDetector.AController…`, three |
| the audits' faults `lanes` and `lanes_die` | `stall` and `controllers_die`, which hit all the controllers of a host |
