# Planted bugs

**Problem.** The checker's own tests feed it records written by hand. They show that each rule can fire, but not that a
wrong program, under the faults that we really draw, leaves such records.

**How.** [`tests/mutants/bugs.toml`](../tests/mutants/bugs.toml) holds the bugs as exact substitutions, at least three
for each promise. `make test-mutants` compiles only the edited files and links them ahead of the libraries, so
production code has no hook, and a text that no longer matches fails the test. A bug counts as caught only if the named
promise breaks with the named complaint, in a run that passes without it. Seeds are searched from 1 rather than pinned,
because any change to the protocol moves them.

**What survived at first.** Seven bugs outlived 200 seeds, and two more turned up later.

| Bug | Why it survived | What changed |
|---|---|---|
| a new plant forgets its stop | no rule looked across a plant's death | a rule in P6, and a scenario |
| reintegrated before its disk has the setpoints | the checker took the replica's word | a rule in P7 |
| a blocked unit forces its own cold start | P3 excused any cold start that called itself forced | only two destroyed disks excuse a loss |
| acknowledged on one disk | it needs two slow disks, the loss of the third and a power cut, all at once | a scenario |
| a cold start from two disks | it needs one disk behind, one lost, the third late, and a plant that has forgotten what was durable | a scenario |
| admitted by an undecided state | leader and joiner each check that | both checks are removed |
| a deposed leader is obeyed | its command is late as well, and is refused for that | both checks are removed |
| a second command is accepted | since the backup command was added, none came in 300 seeds | the leader also sends twice |
| a promise of an earlier incarnation counts | a Prepare is withdrawn with its cycle, long before a restart ends | left out; the model, which knows no time, [catches it](model-check.md) |

**Wrong guesses.** That a leader which commands without a vote would show the missing epoch fence: it survived 300 seeds
and a scenario made for it, probably because the actuator's feedback makes it resign first. And the first remedy for the
forced cold start still excused a disk that was out of reach, and the bug survived that too.

**Limit.** The seeded campaign did not find the two disk bugs above in the 200 seeds tried. Random faults seldom line up
four particular ones.

**Excuses narrowed by reading.** A plant that was restarted counted as lost until its unit next decided, so a unit that
never did was excused for ever. A pause that waits for a command counted as a lost replica even at a follower, which
sends none. With both closed, seeds 1 to 4,000 raised no new alarm.
