# Auditing from outside

**Problem.** The checker and the system were built together, so they could share a wrong belief. The
[audit](../tests/system) was written from the documents alone, in another language. Its scripts have since been renamed
and regrouped, and this entry gives their present names.

**Lost answers.** "Values in force equal the acknowledged requests" cannot be checked as it stands, because an eighth or
so of the answers under faults are `unknown`. Ignoring the revisions that nobody was told of would hide a retry applied
twice. So each such revision must be matched to an `unknown` request of its own that was alive at the time, and values
are drawn so that they hardly ever repeat.

**Time.** The audit has no cycle numbers of its own, and a paused gateway's are wrong just when they matter. So it
converts its own time to cycles by the highest offset that either gateway showed in each half second.

**Disks.** `tidal up` restarts a killed process within tens of milliseconds, too soon to change its disk. The audit
freezes the process, changes the files, and then kills it.

**Wrong guesses.** Misses worked out from the CSV files were one higher for each stop than the report's: the cycle in
which a stop is accepted counts as part of the stop, and not as empty. And a replica killed again and again is restarted
later each time, up to 5 s, so a kill now counts as a fault until its victim has started again.

**What it found.** At 400 turbines on 40 hosts, with 1,670 replica faults and a million commands, it saw no breach of P1
to P7. But `tidal check` reported 33 of P2 and 2 of P7 in that run, all in the last cycle on record before everything
was killed, where the replicas' hashes agreed. At 12 turbines it had reported none. And status could go back to an older
revision for a moment, when a unit had lost two replicas.

## The gateways

**Problem.** Accounts, keys, conflicts, alarms and the audit trail live in the gateways, whose disks and link the audit
had never harmed. We added them to the same run, so that an edit under an idempotency key is checked against the same
revisions as any other, and a frame of the live stream is judged like an answer to a status call.

**What it found**, at 10 turbines and in the first runs:

- One key with two bodies, sent to both gateways within 20 ms, was saved twice: 12 to 49 times a run.
- A keyed order was refused by one gateway, which had not asked the unit, and saved through the other.
- A keyed repeat named another start cycle than the one at which its turbines had started, and a gateway that had just
  started named none.
- A gateway said that it was current while its audit trail was still being copied. Emptying the two disks in turn, each
  time after it had said so, lost the entries of 877 to 1,620 saved orders.
- Damage to the trail was noticed only when a row was read, and a flipped bit in an index dropped an entry from the list
  silently.
- An engineer could call `trust`, which is reserved for the site token.

All were fixed, but for one limit that [api.md](../docs/api.md) now states and the check allows: gateways that are
partitioned from each other can each save a body under one key, at different turbines. No revocation that was `saved`
was honoured afterwards, no conflict was missed, and nobody got in without the right to.

Later runs found two more, each once. A gateway that was catching up showed the site token a cleared alarm as active.
And at 400 turbines (79 s, 1,854 replica faults, 19 gateway faults, 2.4 million commands), a gateway that had just
started showed an empty replica's blank setpoints as the turbine's.

**Wrong guesses.** A revocation that is `one_copy` during a cut was expected to hold once both gateways said `in_touch`;
it took effect up to 0.4 s later. Nothing promises that, so the audit now demands it from when each gateway has again
had a change `saved`. An acknowledged alarm seemed lost, but had become part of a group with another id.

**The harness failed first.** Clients that bound their own address used up the machine's ports in a minute, and
`tidal up` could not start. With every client in one Python process, a run at 400 turbines was still in its first round
of faults after 150 s; with three of the four groups of clients moved to other processes, the fault injector still
starved in one run of two. It now has a process to itself. At that size, one answer that took 330 ms was the only one in
its half second and put the audit's cycle clock 14 cycles out, which looked like 221 false readings. Leaving out answers
slower than 50 ms left three, where it was two cycles out. Now only answers that took under a cycle set the cycle clock.

Both of the later findings are fixed. The full audit was then repeated, with no finding in 1,854 replica faults and 19
gateway faults.

## After ride-through and deputies

A stop may now end by itself, so "every stop needs a restart" gave way to the conditions of a release, each worked out
from `commands.csv`. A run covers both horizons, because the array starts again after its power cut anyway; a second run
would have doubled the time. The exported files do not tell a late sample from none, so the audit records when it kept
the plant paused, and counts every other cycle as opened. Its two rounds of a stuttering plant are half a cycle apart:
with one, the samples can happen to be on time, and the stop comes after 4 cycles instead of 16.

At 400 turbines (`--turbines 400 --horizon-cycles 3`, without the probes) there was no finding in 9,186 replica faults,
2.6 million commands, 136 of deputies, 2,287 released stops and 5 latched ones.

`maintenance_test.py` found that gateways crashed under libfaketime. That library opens a file before `main`, and a
child took any open descriptor 6 for a drill's shared memory. A child now accepts that descriptor only if it is an
anonymous memory file.

## While the array changes

`reconfiguration_test.py` was written after reading the code of moves, stages and formats. No run lost a saved setpoint
or let an order undo a stop. These were found, all by reading but the first:

| Finding | Now |
|---|---|
| After a new plan or keyring, `GET /api/v1/gateways` read freed memory. It showed only under load | fixed |
| New turbines ran before the gateways knew of them, so a stop for "all" got a 200 without them | gateways reload first. New turbines still start in a farm that was stopped |
| A law that ignores `run` passed `tidal law test` | refused there. A switch from the console or by HTTP runs no test |
| The first fix for that checked the law's mode in service. One spiked reading then made the shipped law a `faulty_law`, and the checker's replay agreed | withdrawn |
| With two replicas on spares and the third host dead, a restarted gateway could not stop the turbine | two spares that agree are believed |
| A hand-back evicted a reintegrated replica for a host that lacked the law | refused |
| A format was raised though the idle spare lacked it, and no spare came afterwards | refused |
| A keyed repeat for "all" gets a 422 after a growth | documented |
| `tidal retire` mistakes a safe stop for a parked turbine, and an order to run can still come before the reload | [fixed](bugs/known-13.md) |
| An undrain does not cancel a drain that is still waiting in a gateway | open; the campaign's engineer now undrains at the end |

After the fixes, seeds 1 to 5 were run once each. **Seed 1 had a finding:** one turbine missed one cycle during a
hand-back. Six cores stalled for that entire cycle, two of them the plant's, and no replica did anything in it. The
sample was probably held up after it had been stamped as on time. The rule excuses the plant only for a late stamp, and
was left as it is.

That run also showed a fault of the audit. It followed whichever process had last started for a replica, and lost sight
of the one on the replica's assigned host. It now follows each host's process, and counts only the stalls of the
assigned one.
