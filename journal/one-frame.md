# A datagram is one frame

**Problem.** Once a frame carried a whole group's rows, the envelope around it packed nothing. But each frame was still authenticated twice and filtered twice, and the simulator
modelled lanes that were about to go. [Direct sockets](direct-sockets.md) has the real processes. Every figure here is from the simulator.

## What moved into the node

| Was | Is |
|---|---|
| The envelope's tag, and its 13 bytes | Gone. A frame may have 1,472 bytes |
| `CopyFilter`, which dropped the second network's copy | The replay window has a bitmap for each network |
| Two bits of the envelope for silent networks | One byte of the header |
| The stated wait of a frame | Gone. Only answers that await a save are held, and they merely make a wide clock reading |
| A port for 50 replicas | A port for each controller. A station keeps one address, and the header names the node |

The filter also kept recordings from using up a link's challenges, which are limited to one in 2 ms. Without it, frames replayed at both ends kept a restarted node out for good.
So a link remembers the highest frame that it has refused from each of four senders, and challenges only a higher one.

A calm array of 1,000 turbines in groups of 50, under 200 orders a second, now takes 140 bytes and 0.24 datagrams a turbine-cycle. Other changes share in that.

Groups of one at a station no longer share datagrams. With a host dead and returning, 186 such turbines peak at 15.5 datagrams a turbine-cycle, where lanes took 6.3. Groups are the cure.

## Priorities on shared cores

The simulator now runs `ControllerPace` under a model of SCHED_FIFO. These are the cycles missed in `rejoin-on-a-busy-core.toml`, whose cores are 85 to 90% busy. Lanes missed none.

| Scheduling | Groups of one | Groups of 31 |
|---|---|---|
| Fixed priorities by group | 109 | 279 |
| … with no charge for second copies, as under lanes, and no preemption within a group's wake | 78 | 0 |
| … and joiners in the order of their groups | 39 | not run |
| … or 1 ms of CPU for each start instead | 57 to 91 | not run |
| **Equal priorities, until a wake begins 0.7 cycles late** | 0, with six seeds | 0 |

We first blamed the joiners, and were wrong. Under fixed priorities the last group waits for the whole of the next cycle's work as soon as one cycle's work exceeds a cycle.
Equals run in the order of their deadlines, which absorbs such a peak. Priorities are needed only to choose what to shed, so `HostPressure` turns them on for a whole host.
A rule for each controller by itself would shed different groups on different hosts.

## Budgets for a group of one

| Option | PRESS-1; PRESS-2 | Cost |
|---|---|---|
| The links of a large group, with differences (def53e7d) | 22 cycles unserved; none | At 15% loss, service was back 114 to 157 ms after an outage, where the test allows 100. A returning replica also cost a cycle |
| Whole rows, with no copies after an outage or on a congested link, and a budget for backlogs | none; 1, with five seeds of six | |
| … and no part of a long backlog inside a sample | none; 1 | |
| **… and odd and even turbines take turns** | none; none, with six seeds | A turbine that is being served sends about five entries of backlog in a cycle |

Taking turns made a turbine with 64 inputs too slow to catch up, and cost 29 cycles when another host then died. And a budget of bytes kept a replica of a turbine with 1,000 orders a second from
rejoining for 2.2 s (seed 1233), since entries with orders are up to ten times as long. So the budget is always good for five entries a cycle, and backlogs of few entries take no turns.

So a group of one keeps its own layout, and "one layout, one code" is a miss. A lone unit repairs a lost sample inside its next one, and copies at the first loss.
A large group does neither, and the first row suggests that it recovers more slowly from heavy loss.

## Long outages of a large group

Beside a dead host, a cut of 470 ms latched 30 of 50 turbines with two seeds of six, and with one of six under lanes. The first round of backlogs had only the budget.
It may now draw 16 frames from the reserve, and each later round four times what arrived. None of the six seeds then latches.

That does not end [SHOAL-2](bugs/shoal-2.md), whose case latched turbines with five seeds of six. Four backlog rows a cycle for each unit left it at five, and six rows made it two.
The station then sends 450 frames in a cycle, and its last link's arrive after the controller's wake, which shrinks the next round. The entries themselves must get shorter. The quota stays at three.

## Tests that were replaced

| Deleted | Holds the behaviour now |
|---|---|
| `ALinkLayer`: both networks, a second copy, and the three tests of silent networks | `TwoNetworks` in tests/wire |
| `ALinkLayer`: a changed bit, a key rotation, another's name | `Link.RefusesAFrameWithAnyBitChanged`, `LosesNoFrameWhileItsKeyIsChanged` and `RefusesTheWrongKeyWithoutAnswering` |
| `ReplayedFrames` | `RecordedFrames`, which lets no recording through |
| `ALinkLayer`'s packing and waits, `Differences`, `ABatch`, and `Lanes` in the planner | None, since nothing is packed. Both `Packing` tests now use groups, with the same limits |
| `ALinkLayer.PacksNoMoreThanANarrowPathCarries…` | `AGatewaysFrames.ToALoneUnitStayShortInABurstOfOrders`. A larger group's frames ignore the MTU, as they did inside envelopes |
| The fuzzer of envelopes | The fuzzer `outsider` |
| `LanesOnOneCore.Shed…`, `AFullLane` | `HostsThatAreTooSmall`, on whole arrays. Two cycles after an overload, every replica must again step in every cycle |
| `ALaneWithReplicasAway` | `SharedCores.LetPausedControllersCatchUpWithoutDelayingTheOthers` and `HostsThatAreTooSmall.StillBringBackALowGroupThatWasPaused` |
| `Link.DoesNotPassOnAFloodOfOldFrames`, with one frame | The same limit for a thousand different frames, and no challenge for their replay |
| `Garbage.ReachesEachOfAPortsDefences…` | The same counts at the node |
