# Model-checking the unit

The argument for agreement was made on paper, and published schemes for voters that forget have been wrong before.
`spec/unit.pml` was written from the code, rule by rule, to try to break it.

## Making it finish

The first model kept every frame ever sent, the usual way to get loss, delay and reordering for free. With 3 epochs, 2
cycles and 1 restart it had 492,937 states; with 3 cycles it did not finish in 50 s. Two cycles are too few, since
admitting a joiner takes both.

Bounding the frames in flight would have hidden long delays, which are what we fear. Instead the model now erases a
frame once every receiver must refuse it, keeps one decided value a cycle in place of every vote, and has the actuator
in only some searches. The same bounds then took 122,658 states with the actuator and 37,788 without, and 4 epochs with
3 cycles and a restart took 4.1 million, in 14 s. Spin's COLLAPSE compression saved only 12% of memory, because nearly
all the state is global. We removed it.

## What it found

Agreement, takeover, admission and the fence held as first written. The cold start did not, with one restart:

1. X promises epoch 3 to A, and forgets everything while the promise is on its way.
2. A cold start's Prepare for epoch 2 gets promises from all three. A's own Prepare is higher, so it stays open.
3. A counts the old promise, and leads the old generation under epoch 3.
4. One follower accepts the cold start's value and another accepts A's. Both are decided.

A cold start makes a replica a member without the other two deciding anything, so nothing makes up for its forgotten
promise. It is safe only if the cold start's epoch is higher than that promise. Epochs count cycles and a process takes
many cycles to start, so a real restart meets this, but only thanks to timing; a replica that finds its state corrupt
forgets within one cycle. So the floor is now a rule, in `Agreement::may_take_part`. With it no search finds anything,
and the search without it is kept as a test that must fail.

## A rule that the model had only paraphrased

The code attests to a joiner's admission while its members are those that it last knew to be admitted. The model asked
instead whether its value descended from a decided one with those members. That is less in one case: a replica that
adopts another's initial state, with the same members as before. The model now keeps the same variable as the code, and
a vote that may never come. No search finds anything, and three of the four have fewer states than before.

That alone proved nothing, for a search showed that three epochs never reach the case: one admits the joiner, one is the
cold start's, and the adopter's own next epoch is the fourth. So there is now a search with four epochs and cold starts,
and one that must reach the case.

## Deputies

Deputies were modelled while their code was being written, so here the model came from the design.

A command is a function of the samples that the law has run through and the orders in force. So a value carries a bit
for each sample, and every step is taken to bring a new order. Frames from deputies would have multiplied the states, so
most searches keep only the first command that anyone computed for each cycle, and compare every later one with it. With
the actuator the frames are needed, and 3 epochs with 3 cycles then take 9.0 million states against 130,940. The four
older searches without the actuator have exactly as many states as before, which shows that they lost nothing.

The rules for deputies held as designed. Three other things came out.

**Late commands fed the watchdog for ever.** The design counted cycles since the newest one with two replicas behind it,
whether that command came in time or late. If every command is one cycle late, none is accepted, the count stays at one,
and the turbine runs on with a stale command. Counting only accepted commands is wrong too, for deputies then put off
the stop by three cycles. The watchdog needs both counts. This was found on paper, and `stop.pml` keeps both failures.

**A forced cold start rests on a line that looked like tidying.** It had never been modelled, and broke at once, with no
deputies at all:

1. B sends the Prepare of a cold start. C promises, and restarts.
2. A and B admit C's new incarnation.
3. B cold-starts the unit on the dead incarnation's promise. A and the new C go on deciding in the old generation.

The code cannot do this, since `Agreement::consider` drops an open Prepare, and a leader sends none. The model had left
every epoch's Prepare open for ever, which is safe with three promises. It now has the rule, and a search that fails
without it. That matters more now that a late proposal is accepted, since one would like to keep this cycle's Prepare
open meanwhile.

**A new incarnation needs to wait only its first sample plus the horizon,** and only when the cold start is forced. The
design's one cycle more is margin. With three promises, `WITHOUT_WAIT_AFTER_RESTART` holds (2 epochs, 3 cycles, 1
restart, horizon 1).

### Larger searches

Each was run once, as in `MEMORY_MB=18000 spec/check holds EPOCHS=3 CYCLES=4 RESTARTS=1 HORIZON=3`. None found a
counterexample, but the last ran out of memory, and so proves nothing. Here and below, the settings have their present
names.

| Epochs | Cycles | Restarts | Horizon | With | States |
|---|---|---|---|---|---|
| 3 | 4 | 1 | 3 | | 45,059,093 |
| 4 | 3 | 1 | 2 | | 35,263,268 |
| 3 | 3 | 2 | 2 | | 23,077,080 |
| 4 | 4 | 0 | 2 | | 7,355,911 |
| 3 | 3 | 0 | 1 | `LEAD=2` | 99,714 |
| 3 | 3 | 0 | 2 | `ACTUATOR` | 9,049,754 |
| 3 | 2 | 3 | 0 | `FORCED` | 10,561,112 |
| 4 | 2 | 1 | 0 | `FORCED` | 2,371,122 |
| 3 | 3 | 1 | 1 | `FORCED` | 6,412,201 |
| 2 | 3 | 2 | 1 | `FORCED` | 2,826,710 |
| 2 | 4 | 1 | 2 | `FORCED` | 4,345,717 |
| 3 | 3 | 2 | 1 | `COLD_START` | unfinished at 49,264,102 |

Four cycles are too few for a cold start at a horizon of 3 to follow a decision, so cold starts were searched at 0, 1
and 2.

## Moving a replica, and changing the law

The design was modelled before its code was written. Agreement held as designed, and so did the law's switch. The disks
did not.

### Two models

Disks in `unit.pml` would not have finished, for it has millions of states without them. So `unit.pml` gained only
spares and laws, and its older searches have exactly as many states as before. `move.pml` has the disks, and takes
agreement as one step.

| `move.pml` with one cold start, and one move unless it says two | States |
|---|---|
| each process has setpoints and an assignment in memory, and restarts | over 6,800,000, and two moves did not fit in 5 GB |
| no memory: a process may act on whatever it could have heard | 546,767; two moves 21,358,052 |
| no restarts, which then only take choices away, and a run ends at its last cold start | two moves 541,600 |

### What the first design lost

The replicas are on hosts A, B and C, and the third moves to D. Each run loses one disk, and with it an acknowledged
setpoint. The first five were found on paper while writing the model, which then confirmed them. The search found the
last two.

| The design said | The run | The rule now |
|---|---|---|
| The old host's process is evicted as if it had restarted. | It rejoins before the links turn, and acknowledges with A. A's disk is lost, and A, B and D start. | Only the named host is admitted. |
| A start adopts the hosts on its disk. | The setpoint is on A and C. Only A saves the move, restarts and spreads it. A's disk is lost. | The announced assignment is saved beside the one in the setpoint state. |
| The new host is admitted once the links turn. | It acknowledges with A before B has saved the assignment. A's disk is lost, and A, B and C start. | Admission waits for both disks, and a cold-start promise for its sender's own. |
| A cold start keeps its proposer's hosts. | A, B and C start, and A and C acknowledge. A late header then turns B to D. | A cold start carries the move on. |
| Nothing about an open Prepare. | The proposer of a cold start has C's promise, turns to D, and still counts that promise. | Cold-start promises count under one assignment. |
| Nothing about a second move. | The replica moves to D and back before A saves either assignment. A cold start under the oldest lets C in, and the one in between arrives late. | A move is announced before the next, and the setpoint state and the assignment share one record. |
| Nothing: this needs no move. | The leader sends its setpoints in a cold-start promise. It then counts a vote from an incarnation that has since lost its disk, and acknowledges. | A cold-start promise is final. |

The last needs a vote to be delayed for longer than a restart takes, and the fourth needs that of a header.

The other fix for the second was to let one disk announce a move, but to propose it only once both disks held every
earlier setpoint. That holds requests back under load, and still needs the rule for cold-start promises, so it was not
modelled.

### Wrong guesses

**That agreement would be safe whoever the links reached.** A spare looked like any other new incarnation, and takeover
and admission are indeed safe with it. A cold start is not. A restart ends the old incarnation, so three promises end
the old generation. A spare's promise ends no incarnation: B cold-starts with A's promise and D's, and decides with D,
while A goes on with C. So a candidate must keep out of a cold start until its move is decided, and a cold-start promise
must reach one host only. Both are now variants that must fail.

**That the old host must not decide its own move, or histories would fork.** With 3 epochs and 3 cycles they do not,
whether it follows or leads. The rule is kept, and checked directly, because `move.pml` assumes that the old host never
saves the move. Moving only on committed members has no variant: a search without it found nothing in 9.2 million
states, and then ran out of memory.

**That the code had the flaw of the second move.** It waits only for the first to be announced, and the model lost a
setpoint that way. But the model saved a setpoint state without the assignment that came with it, which one record
cannot do. With that fixed the code's rule holds, and the one record is now a safeguard with a variant of its own.

### Larger searches of a move

Each was run once, with up to `MEMORY_MB=7000`, and none found a counterexample.

| Settings | States |
|---|---|
| `move.pml MOVES=2 COLD_STARTS=2 SPARES=2`, which compete | 8,249,580 |
| `move.pml MOVES=2 COLD_STARTS=2 SPARES=2 LAST_INDEX=1` | 6,127,044 |
| `move.pml MOVES=3 COLD_STARTS=1 SPARES=2 LAST_INDEX=1` | 3,874,025 |
| `move.pml MOVES=2 COLD_STARTS=3` | 14,304,990 |
| `move.pml MOVES=3 COLD_STARTS=2` | 13,446,563 |
| `EPOCHS=3 CYCLES=4 RESTARTS=0 SPARES=1` | 1,677,428 |
| `EPOCHS=3 CYCLES=3 RESTARTS=0 SPARES=2` | 786,989 |
| `EPOCHS=3 CYCLES=3 RESTARTS=1 SPARES=1` | 5,679,134 |
| `EPOCHS=4 CYCLES=3 RESTARTS=0 SPARES=1 MOVED=0` | 2,238,538 |
| `EPOCHS=2 CYCLES=3 RESTARTS=0 SPARES=1 MOVED=0 HORIZON=3 ACTUATOR` | 3,823,189 |
| `EPOCHS=3 CYCLES=2 RESTARTS=2 SPARES=1 COLD_START` | 6,969,565 |
| `EPOCHS=3 CYCLES=3 RESTARTS=0 SPARES=1 COLD_START HORIZON=1` | 1,130,437 |
| `EPOCHS=2 CYCLES=3 RESTARTS=0 SPARES=1 MOVED=0 HORIZON=2 LAWS` | 1,193,399 |
| `EPOCHS=2 CYCLES=4 RESTARTS=0 HORIZON=3 LAWS` | 1,469,374 |
