# 400 takeovers at once

**Problem.** The simulator said that a leader fault costs nothing, and so did drills that killed one host. Killing all
400 leaders at once stopped turbines. The simulator gives every process its own core, so it could not have shown this.

All figures are from one scenario on a shared 32-core VM: all leaders killed four times, 1,600 faults, under operator
load. They are single runs, and the VM stalls a core some 30 times a second.

| State of the code | Missed per leader fault | Needless stops |
|---|---|---|
| first version | not kept | 59, 101 |
| a replica that has promised gives up its own takeover slot | 0.49 | 30 |
| the supervisor no longer stalls the cores ([drills.md](drills.md)) | 0.20, 0.21 | 0, 0 |
| the [backup command](backup-command.md); leaders wait three cycles before standing down | 0.14 | 1 |
| 22 cores for replicas instead of 18; link-time optimization of the controller; Prepares answered a quarter slot early | 0.006, 0.000 | 0, 0 |

**What it was.** A cycle with a takeover costs about twice the usual work: seven or eight wakes, not four. The cores
were 55% busy, so they fell behind, and three rules then fed the overload.

- The second takeover slot came while the first proposer was merely slow, and undid its work.
- A leader stood down after one cycle without a vote, so each late cycle caused another takeover.
- A late leader proposed, and in the same wake promised the Prepare that had been waiting for it. With the third replica
  down, its only follower then refused the proposal. We found this last, in the records of seven misses on one slow
  core; `Replica.ALateLeaderAnswersAPrepareWithItsProposal` covers it.

**Wrong guesses.** That the dying processes' teardown was to blame: moving them to other cores first changed nothing.
That more cores would not help: an earlier trial showed no gain, but it was made before the backup command existed, when
0.2 cycles were lost to every fault regardless.

**Left.** One machine runs all 40 hosts here. On a real site a host has 30 replicas and cores to spare.
