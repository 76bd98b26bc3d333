# A checker that can fail

**Problem.** A verdict of "every promise held" is worth only as much as the checker's power to say
otherwise. Two things sap it: believing what replicas say about themselves, and excuses so wide that
any failure fits one.

**What it believes.** Nothing that can be had elsewhere. Sensors come from the plant's notes, setpoints
from the clients', and the command from running the law again. The first version took a replica's
`admitted` event at its word. Reading the replica showed that it notes that event with its first
decision, so one that voted too early would simply have called itself admitted too early. The rule now
also wants notes from both of the others since its birth. Likewise a command needs decisions from two
seats, whatever the fault records say.

**Excuses.** Faults become sets of cycles (Boost.ICL), so "two replicas lost" is an intersection. A gap is
excused only if no more than two of its cycles in a row lie outside that set. A machine stall does not
get the 2 s that an injected fault gets: a unit that has stopped deciding never shows its replicas whole,
so any two brief stalls would have excused the very hang that followed them.

**What failed.** All 70 hand-built cases passed at once, and then 300 of the simulator's first 300 seeds
failed, because a founder proposes before it is admitted. With that mended, 48 of 1,000 failed. Among the
checker's own wrong guesses:

- that a paused replica is paused. A pause that waits for a send may never begin (18 seeds).
- that a decision under another's epoch is a vote. A successor notes one when it hears a vote for the
  value that it took over (seed 55).
- that no saved setpoint can be lost. With two disks destroyed before either is refilled, it can (16 seeds).

Seven seeds had a replica sure of a clock that was over 500 µs from its unit's. In those traced, it ran at
50,000 ppm, stepped, was sure at once, and drifted off again. That is the clock's doing, and the rule stayed.

**Cost.** The first checker held a whole run in memory, which for an hour of 400 turbines would have been 66 GiB.
A unit needs only the window and the rejoins from the others, so the records are now dealt out by turbine into bundles
on disk, and read twice. We reckoned that reading all the records again for each group of turbines would take over an
hour, and did not build that.

That hour still took 11 minutes to check, and its page took two more readings. We looked for a rule that grew with the
square of the run, and found none that mattered: the time went on unpacking records, on one thread. Now chunks are unpacked side
by side, and each thread takes the entries of its own units. Two and a half minutes of that run went from 41 s to 11 s on 16
threads, with the same bytes in report.json and report.html. On 8 threads of a busy machine, the whole hour took 317 s
to check and 171 s to draw.

**Two exemptions gone.** A replica now takes only votes under its own epoch as a decision, so P5 no longer excuses
a successor's. And a restarted plant could be excused by two faults that began up to 6 s later, when it was long
overdue. Neither change failed any of 2,000 seeds.

**Cross-check.** For one simulated and one real run of 12 turbines, a short script over the CSV files gave
the same missed per million, missed per leader fault and acknowledgement wait as report.json.

## A save that outlasts its fault

Seed 1743261231261831 broke P7's demand that a replica left alone be whole in 2 s. Three slow disks had overlapped, and
their delays held one save for 2.7 s, until 2.1 s after they ended. No replica may be whole before its save, so the rule
was wrong. Our first replacement added up the delays, and a reviewer showed that it excused saves that were never held
so long. Now the simulator records each long hold, and only that is excused. Drills keep the old rule.

## The earlier of two starts

In seed 1711890646360059 a replica was halted for 3.4 s, handed on from one waiting pause to the next. A plain pause also hit it near
the end, and the checker dated the whole outage from that. It now takes the earlier start, unless the replica decided anything between the two.
