# A checker that can fail

**Problem.** A verdict of "every promise held" is worth only as much as the checker's power to say otherwise. Two things
weaken it: believing what replicas say about themselves, and excuses so wide that any failure fits one.

**What it believes.** It believes nothing that a replica says if there is independent evidence. Sensor readings come
from the plant's records, setpoints from the clients', and the command from running the law again. The first version
took a replica's `admitted` event at its word. Reading the replica showed that it logs that event with its first
decision, so one that voted too early would simply have called itself admitted too early. The rule now also wants
records from both of the others since the replica started. Likewise a command needs decisions from two replicas,
whatever the fault records say.

**Excuses.** Faults become sets of cycles (Boost.ICL), so "two replicas lost" is an intersection. A gap is excused only
if no more than two of its cycles in a row lie outside that set. A machine stall does not get the 2 s that an injected
fault gets: a unit that has stopped deciding never shows its replicas as reintegrated, so any two brief stalls would
have excused the very hang that followed them. A stall has since come to excuse [less still](#what-a-stall-excuses).

**What failed.** All 70 hand-built cases passed at once, and then 300 of the simulator's first 300 seeds failed, because
the proposer of a cold start proposes before it is admitted. With that fixed, 48 of 1,000 failed. Among the checker's
own wrong guesses:

- that a paused replica is paused. A pause that waits for a send may never begin (18 seeds).
- that a decision under another's epoch is a vote. A successor logs one when it hears a vote for the value that it took
  over (seed 55).
- that no saved setpoint can be lost. With two disks destroyed before either is refilled, it can (16 seeds).

Seven seeds had a replica that called itself synchronized with a clock that was over 500 µs from its unit's. In those
traced, it ran at 50,000 ppm, stepped, was synchronized at once, and drifted off again. That was a bug of the clock, so
the checker's rule stayed.

**Cost.** The first checker held an entire run in memory, which for an hour of 400 turbines would have been 66 GiB. To
judge one unit, the checker needs only the window and the rejoins from the other units, so the records are now
partitioned by turbine into bundles on disk, and read twice. We estimated that reading all the records again for each
group of turbines would take over an hour, and did not build that.

That hour still took 11 minutes to check, and its report page took two more passes over the records. We looked for a
rule that grew with the square of the run, and found none that mattered: the time went on unpacking records, on one
thread. Now chunks are unpacked side by side, and each thread takes the entries of its own units. Two and a half minutes
of that run went from 41 s to 11 s on 16 threads, with the same bytes in report.json and report.html. On 8 threads of a
busy machine, the entire hour took 317 s to check and 171 s to draw.

**Two exemptions gone.** A replica now takes only votes under its own epoch as a decision, so P5 no longer excuses a
successor's. And a restarted plant could be excused by two faults that began up to 6 s later, when it was long overdue.
Neither change failed any of 2,000 seeds.

**Cross-check.** For one simulated and one real run of 12 turbines, a short script over the CSV files gave the same
missed per million, missed per leader fault and acknowledgement wait as report.json.

## A save that outlasts its fault

Seed 1743261231261831 broke P7's demand that a replica left alone be reintegrated in 2 s. Three slow disks had
overlapped, and their delays held one save for 2.7 s, until 2.1 s after they ended. No replica may be reintegrated
before its save, so the rule was wrong. Our first replacement added up the delays, and a reviewer showed that it excused
saves that were never held so long. Now the simulator records each save that was held up for long, and only that is
excused. Drills keep the old rule.

## The earlier of two starts

In seed 1711890646360059 a replica was halted for 3.4 s, by one deferred pause after another. A plain pause also hit it
near the end, and the checker dated the entire outage from that. It now takes the earlier start, unless the replica
decided anything between the two.

## A verdict that flattered

**Problem.** `missed_per_million` leaves out rightful stops, and the verdict was one word. We paused every host of 400
turbines for 25, 40 and 70 ms in a drill of 4 s. All 400 stopped for good, and the report gave 16,985 missed per
million. The same records have 678,417 unserved per million.

**Choice.** Every summary now begins with the unserved cycles and the latched stops, and says separately whether the
promises held and whether the farm kept running. We did not make a stopped farm fail the run: P6 demands those stops,
and a scenario that wants none can say so under `[expect]`. A promise with a skipped rule, or with evidence missing, is
"partly judged". It used to be "held".

`commit` goes into run.json, because the program that checks a run need not be the one that made it. A definition given
at configure time goes stale with the next commit, and a generated header would link every test again. So one generated
file is linked into `tidal` alone. A build after a commit takes 1.2 s.

## What a stall excuses

A stall used to count for up to twice its length, a stall of the plant's core counted even if every sample left on time,
and one excused cycle of three excused a stop, with all the cycles that the stop then lasted. The audit looked only at a
gap's first three cycles. Both now apply [the narrower rule](../docs/records.md#the-rules), each in its own code. Four
hand-built cases that the checker had passed now break P4, and the audit notices four forged records that it had not.

We feared false alarms. So in a drill of 400 turbines we held cores at random for 8 to 40 ms, at a priority above the
stall detector's: 134 stalls, 109 long gaps and 8 stops. The old rule and the new both excuse them all. That is one run.

The audit's own clock is right only to about a cycle, which is too coarse for this rule. It now dates a stall from the
nearest gap in the plant's log. And its forged gaps had proved nothing: the forgery removed every fault, so the run's
real gaps were noticed in their place. We found that out when the old rule seemed to notice the four new ones.

A `degrade` of 1% loss on every link used to make every replica lost, and so excused anything. Now it excuses nothing.
We expected that to uncover stops, and it did not: with one host of three dead and 1% loss, 16 seeds of 200 turbines for
40 s of virtual time missed 907 to 1,027 cycles per million, and never three in a row. Only a hand-built case shows the
rule at work.

## Deputies and ride-through

**Problem.** The new cycle lets a turbine obey one replica, and leave a stop without a person. The checker had forbidden
both outright, and simply allowing them would have left it blind in the two places where the design is new.

**Deputies.** We could have compared a deputy's command with the history's step for that cycle. But the cycles that
matter most have none: the unit jumped over them, or never decided again. So the replay keeps the law's memory at the
decision that the deputy names, and runs a copy forward. The evidence that the decision was real is the follower's
record, not the deputy's.

**Stops.** The turbine records whether a stop is recoverable, and the cheap rule would have been to believe it. Then a
turbine with a bug passes, whether it releases too much or too little. The checker follows each stop with its own
account of age, trips, generation, plant and budget, and complains both of a release that was barred and of one that was
owed. The checker keeps an upper and a lower bound on the budget, because the records do not always show whether an
operator's restart contributed to a release. One rule goes beyond the conditions: a stop that times out after twenty
fault-free cycles is needless. Without it a stall of 40 ms would excuse a unit that never came back.

**What failed.** Three of seeds 1 to 4,500, all by the checker's fault. In 889 and 2211 a pause that waits for a send
began without the checker's knowing: it had inferred that moment from the leader's decision, and now the pause also
catches deputies, which log nothing. The simulator now records the moment. In 1607 a new rule, that a command's follower
be synchronized, dated a frame 2 µs before the wake that sent it, by a turbine's wrong clock. The follower's own records
already show that exactly, so we removed the rule. A solo command can meet the same error, and is allowed the clock
bound for it.

**Can it fail?** We took out 31 pieces of the new rules, one at a time, and the hand-built cases missed 11. Each has a
case now. Eighteen new [planted bugs](../tests/mutants/bugs.toml) are caught. A cold start inside the horizon needs two
faults planted together: after two replicas forget at once, the wait for a fresh epoch alone outlasts three cycles.

**Limits.** No generated scenario spends the budget (0 of seeds 1 to 5,000), so only a scenario made for it does. And a
run without clients' records cannot replay a revision that was in force only between two steps.

## Two false alarms

**Every host paused for 25 ms** broke P6 44 times in a drill of four such pauses, and never in the simulator. In the two
cases that we traced, all three replicas had decided the cycle. A fault's record ends after the last of 1,200 signals
has been sent, and the first replicas had been at work since the cycle before. Recording each signal's time would still
not say when it landed. So in a drill the record does not overrule the replicas' own records in its first or last
complete cycle. (At first it also had to be more than three cycles long, which spared one cycle more than the signals
need.) The same records now break nothing. Every command still needs the records of a majority, and the simulator is
judged as before.

**The rehearsal of an upgrade** checked its records a second time as if none could be lost, although it kills a host.
One small run gives P1 broken 10 times, P2 22 times and P7 20 times that way. The script dropped those that came after
the kill, from a list that holds only five for each promise. It now closes that check's window a second before the kill,
and counts whatever is broken.
