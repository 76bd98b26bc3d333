# The samples as the log

## The problem

In 793f886a a command needs three hops, a late frame causes takeovers and extra wakes, and the whole
state rides in every proposal. A troubled turbine-cycle costs 220 to 290 µs against 145, so overload
feeds itself, and a law has 256 bytes. The replacement wakes each replica once a cycle, whatever fails.

## Four ways to agree in one wake

They were compared in a simulation by cycles, 4 million to a case. An order's delay is at p99, without faults.

| Design | Cycles missed for a killed leader | An order's delay | Verdict |
|---|---|---|---|
| Paxos at one hop a cycle, whose ballot follows the fence | 0 if orders start 5 cycles ahead | 60 ms | deadlocks in its plain form: no pair is obeyed, so the ballot never leaves a dead leader |
| The same, whose ballot changes after two silent cycles | 0, likewise | 60 ms | sound; the fallback |
| The same, and two followers may close a cycle | 0 at 4 ahead | 50 ms | Spin finds it unsafe |
| The samples are the log | 0 | 20 ms | chosen |

The first model of the last had no disks, cold starts, moves or stops, and its cycles never went back.
[spec/sample-log](../spec/sample-log/README.md) has those now. Adding them changed the design in six places.

## What changed

**A run's number is a ballot.** The plan was to order runs by a generation that each base counts up.
But one replica may step a base that the others never hear of. The next base then gets the same number,
and if that replica's log is longer it wins later, without the orders acknowledged since. So a replica
reports only to a number higher than it knows. Without that, Spin loses an order in three runs.

**The number is saved before the report.** We tried on paper to keep it in memory, with a second counter
for cold starts, so that a turbine's restart would not wait for a disk. That needs one rule for forced
starts and another for learners. One saved number needs neither, and a turbine that restarts is stopped
anyway. We guessed that a lost disk would show the need. It does not: only a forced start does.

**A cold start is no second mechanism.** Every replica reports the later of its memory and its disk. Two
members are enough, and otherwise it takes every holder.

**A move is Raft's joint consensus, and the turbine's disk has no part in it.** The plan had the turbine
save the new holder. But the reports name the holders, so a turbine that has forgotten them only needs to
be told where to send. We first let a cold start during a move use the new three. That is sound only if a
move can never be given up, and a learner may die. So it takes all four.

**A replay does not take back what a replica reports.** The first rule was to report the newest state
that the replica had seen confirmed. Spin broke it: a replica votes in the pair that confirms a stop, a bit
flips before it reads that outcome, and it replays from before the stop. So it keeps its furthest agreed
state apart from the one that it replays.

**An order with a start cycle is not logged until it is due.** Logged early, it needs a list of pending
orders, and a second check against stops. Waiting outside, it needs neither, and revisions apply in order
by themselves. It is acknowledged later by as much as it waits, which is 35 cycles at most.

## Making the search fit

The first model of runs had a step for each restart, promise and report, and did not finish one move in
3 GB. It also lost an order without any move. By reading, the cause was that a restarted replica could
save an older confirmed state over a newer one; the rule against that is `FORWARD_DISK`, and its removal
does lose one. Merging the steps that nobody can tell apart, and not exploring the last run, brought one
move with a lost disk from over 16 million states to 0.9 million.

## What building it changed again

The model had no generations, no witnesses and no gateways. The code has those, with several hundred
mended bugs in them, so three of the changes above were traded for rules that leave them alone.

**A run's number stays in memory after all.** A disk holds only confirmed states, and those of one
generation form one line, so disks are still ordered by generation and revision. Only members' states
need a run's number, and a member has not restarted. The forced start that needed a saved number is met
by another rule: a base is never saved. The first state that reaches a disk has had a pair, so two
replicas have left the old generation, and the third alone can never continue it. A turbine's restart
therefore waits for no disk.

**A cold start is a second mechanism after all,** because its checks for old copies of disks are what the
witnesses rest on. It uses only confirmed states. We first meant to let a member report its memory there
too, but an unconfirmed tail of an earlier run can have a higher revision than an acknowledged one.

**A move has barriers, and no joint quorum.** The old host stops answering when the move begins, so every
later answer comes from both replicas that stay. That is two of each set, and no gateway had to change. The
decision is on two of the old disks before the new host counts, so a cold start needs three disks and never
four. It costs this: while a replica moves, the loss of one that stays delays answers by up to six cycles.

**A base is not a note.** It is 900 bytes, and a sample with 64 signals leaves 640. Its author offers it to
its peers instead, and the turbine takes the first digest that gets two votes. So two replicas hold it.

**Nobody withholds a vote.** A leader that hears no peer says so in its note, and the step hands the lead on.

**Penalties for deposed leaders are gone,** since a change of leader now costs nothing.

**Thirty-two steps a wake, not eight.** After 400 ms without a network, the turbine has 40 entries to send
again, and three more cycles go to releasing the stop. Eight left no room for loss within ten cycles. With
sixteen, a dead host and 15% loss as well, 4 of 2,400 simulated turbines still latched.

**The digest does not name a step.** A base may come from a replica whose law had just gone wrong, and
the checker's history would then lead through that wrong state. The *lineage* hashes only the entries.

**The thread that saves posts the answer.** Answering at the wake after the save took 40.2 ms at p99 in
`busy-turbine.toml` (simulated), which is worse than the old cycle. Saving a cycle earlier, before the state is
confirmed, would let one disk hold a revision that the next run numbers differently. So the answer is sealed
in the wake that starts the save, and held outside the mailbox until the sync succeeds. That takes 33.7 ms.

## What got worse

[The figures](../docs/performance.md) compare it with 793f886a, in turn on a quiet machine.

- **CPU did not fall.** The old cycle's steady state had one wake too, and left most votes out. A profile at
  100 turbines is flat: the checksum between wakes is the largest item, at a tenth of the controllers' time.
  The rest is spread over functions whose memory is cold. What the design buys is that trouble adds little.
- **An acknowledgement takes 39 ms, not 22,** because the log must confirm a state before it is saved. The order
  is in effect 22 ms sooner. Clients still hedge after three cycles, so many orders reach a second gateway too.
- **A replica rejoins in 100 ms, not 65.** It needs a checkpoint, the entries since, and then an entry that names it.
- **Second copies come too readily.** They last 3,000 cycles after any gap in a link's sequence numbers, and
  frames that a start's handshake refuses seem to leave such gaps. Not yet tried: counting only frames that never came.
- **A law whose hidden state advances alike in all three processes** runs until a replica rejoins. The old leader
  called it more often than its followers did, and so showed it at once.
- **Two restarts while the turbine is away** need a cold start, since only an entry admits a replica.

Not tried: fewer heartbeats, a checksum over only what a wake reads, and smaller headers. Each frame has 116 bytes around it.

## A start that is forced during a move

Spin lost an order in this way. One stayer alone has saved the decision to move, and turns to the new hosts. An engineer
forces a start from it and the new host. The turbine then forgets its hosts, and the other two old ones, which never heard
of the move, go on from before it. We first relied on the turbine's disk, and said so among the promises.

Turning only on two disks' word does not work, because one of the two may have been emptied. So the saved state now names
the replica that is not yet seated, and a force does not count that one. The model holds with a turbine that has no disk
at all. An existing test then failed, since a unit stayed stopped although its old host was back. So the force
also goes through once the old host has saved that it has left. If that host and a stayer both die for good in those few
cycles, a machine must take the place of one.

That rule held for one force, and lost an order with two ([SEED-7](bugs/seed-7.md)). It applied only if the best disk had the move's
decision, and an earlier force may have given that decision up. We searched three rules with `RUNS=2 MOVES=1 FORCED=2`:

| A force needs two of the last seated hosts, and counts | Spin | The simulator |
|---|---|---|
| those that report, and those that have left | loses the order, which is on the disk of the host that has left | not tried |
| only those that report | holds, in 5,251,488 states | the same existing test fails: the unit stays stopped with its old host back |
| those that report, and those that have left with no generation from after the move | holds, in 10,277,271 states | passes |

We kept the third. The old host's heartbeat names the assignment that it has saved only if its generation is older, so no frame has changed.
