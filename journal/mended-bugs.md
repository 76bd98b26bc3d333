# Tests that had stopped testing

**Problem.** Every bug that a campaign found kept its seed as a test. But a seed replays a bug only while the draws and
the protocol's timing stay as they were, and both had changed many times. The tests were green, and nobody knew whether
they could be anything else.

**Options.** Searching for new seeds after each change costs a campaign for each bug, and most took tens of thousands of
seeds to find. Keeping the generated scenario as a file pins the faults, but not the microseconds. So each bug got a
test that aims at it: a unit test where one part was at fault, or else a short script.
[`mended.toml`](../tests/mutants/mended.toml) holds the edit that puts each bug back, and `make test-mutants` demands
that its test then fail. The old seeds are listed there, and are still run.

**Every bug there has a test that was seen to fail.** The list has every bug that a seed has found, in the system, the
simulator and the checker, except one: the checker's alarm at the proposer of a cold start, which proposes before it is
admitted, which failed every seed. Of the bugs that drills and audits found, only a few are there; their tests have not
been checked in this way.

**What the first run showed.** Five of 33 tests passed with their bug put back.

| Test | Why it could not fail |
|---|---|
| no key is refused that may have been taken (P3) | it asked for the answer to a request that it had never sent |
| a faulty oscillator is not trusted after a step (P5) | its one script did not meet the bug; a test of the clock alone does |
| three that had just been written as scripts | two became hand-written records for the checker, and the third now tries every host |

**The blank initial state** ([backup-command](backup-command.md)) had no test. We found no way for correct replicas to
reach that guard since the reminder was removed, so its test forges the frames.

**Two false alarms in 73,500 later seeds.** Both came from a turbine's clock that moved. In 6140270105030804 it stepped
back 2 s as the entire unit was killed, so the stop began only as the replicas' allowance ran out, and the checker
wanted a ride-through from a unit that had lost the law's memory. It now wants none while two replicas have been killed
and have decided nothing since. In 6140270105064864 the turbine put its clock 2.9 ms forward after closing a cycle, so
the checker dated the next cycle's start too early, and took a replica that had voted in time for paused throughout. A
replica that is back within one cycle's length of a cycle's start now counts as back in that cycle.

**A third, in seed 7150270105121169.** The turbine's clock stepped back 0.7 s in a cycle, and a replica that had been
synchronized again for 0.68 s commanded that cycle when it came round again. The turbine was killed before it sampled,
and its next sample followed a leap of four hours. Counting back from that sample dated the command far too early, so
the checker fell back on the cycle's first start, when the replica was unsynchronized. Across a leap it now takes the
time at which the turbine read the command.

**Limit.** A unit test holds the mechanism that we blamed, not the entire chain of events that the seed found.
