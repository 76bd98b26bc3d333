# The leader proposes, or all three compute at once

**Problem.** A command takes four hops: sample, proposal, vote, command. All three replicas hear the sample, so they
could compute at once and save one. We built that as `847522f`; the next commit reverts it.

## The other design

The sample is not a cycle's only input, so the rest must be fixed beforehand. Each proposal carries a *plan*: the next
cycle's requests and who is present. On the sample all three step, the followers vote in slot 1, and the leader commands
in slot 2 on one match. The proposal still goes out, so a follower without a plan or a sample votes in the ordinary way.
Admissions and handovers are never planned.

- **A follower's acceptance no longer decides.** The leader may miss the sample and step past that cycle. So a follower
  wakes again in slot 2, to learn from the proposal that the value is decided.
- **The [backup command](backup-command.md) gains nothing.** The leader cannot sign a command before the sample, so the
  backup command also waits for that second wake. A unit wakes six times a cycle, not four.
- **A request waits a cycle longer**, to get into a plan.
- Agreement now relies on a turbine never sampling a cycle twice, and the plan takes the room of three receipts in the
  datagram.

It passed campaign seeds 1 to 400, and `tidal sweep` gives 0 for both designs. One rule of the checker changed: a
follower's step to the same hash counts as the second replica for a command. We did not adapt the unit tests or the Spin
model.

## Drills

400 turbines on 40 hosts, 200 setpoints a second, on a 32-core VM; three runs each, alternating. The VM was kept waiting
by its host during the first run of "leader proposes", seven times longer than in any other.

| No faults, 20 s | Leader proposes | All at once |
|---|---|---|
| Cycle's start to command, median, ms | 3.42, 3.30, 3.21 | 2.34, 2.32, 2.34 |
| The same, p99 | 7.44, 3.69, 3.44 | 2.69, 2.65, 2.60 |
| Missed per million | 792, 0, 0 | 0, 0, 0 |
| Controller cores | 10.6, 9.9, 7.9 | 11.2, 10.7, 11.0 |
| Datagrams per turbine-cycle | 13.9, 13.9, 13.8 | 13.8, 13.9, 13.9 |
| Setpoint acknowledged, p99, ms | 45, 23, 22 | 33, 33, 33 |
| Setpoint in effect, p99, ms | 45, 43, 42 | 52, 52, 52 |
| **All leaders killed or paused, 2,400 faults** | | |
| Missed per leader fault | 0.003, 0, 0 | 0.002, 0, 0.001 |
| Controller cores | 10.3, 9.8, 9.2 | 11.6, 9.6, 11.5 |
| Setpoint in effect, p99, ms | 62, 52, 49 | 71, 74, 68 |

## Slow networks, simulated

12 turbines for 60 s, one seed; missed per million. At first both designs failed alike, because the clocks were never
synchronized. The last five rows therefore have a clock bound of 5 ms, with the planner's check of slots turned off.

| One way | Leader proposes | All at once |
|---|---|---|
| 30 to 70 µs, 5% lost | 1,153 | 1,070 |
| 0.1 to 0.4 ms, 5% held for 12 ms | 861 | 1,028 |
| 1.0 to 1.5 ms | 0 | 0 |
| 0.5 to 2.5 ms | 4,779 | 1,070 |
| 1.0 to 2.0 ms | 500 | 0 |
| 1.0 to 2.5 ms | 41,111 | 2,571 |
| 2.0 to 2.5 ms | 698,358 | 0 |

## Choice

The leader proposes. A command that is a millisecond earlier in the same cycle serves the turbine no better, while the
10 ms on each setpoint and about a tenth more CPU are paid on every network.

The hop does matter once a trip takes about two slots, and there the other design wins by far. The planner refuses a
trip longer than one slot, and asks for a longer cycle. A site that must have 10 ms on such a network should start from
`847522f`. [Between real machines](separate-machines.md#three-hops-against-four) it did stop fewer turbines, unless a
host was badly starved.
