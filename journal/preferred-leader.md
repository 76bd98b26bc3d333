# When the lead returns to the preferred leader

**Problem.** The schedule spreads leaders evenly, so a unit hands its lead back to the planned replica, its *preferred
leader*, but never to one whose host keeps stalling. Eight of twelve rehearsals at 400 turbines failed because some
preferred leaders were not leading again within two minutes.

We started the rehearsal's 40 hosts on the development VM, did nothing to them, and read the records of 26 s. The stall
detector saw each core stall for over 2 ms about once a second. Preferred leaders were deposed 1,086 times, and **only
one of them then went absent**. The rest were late for one proposal, which the successor made up for. Yet each got a
*penalty*: a probation of two seconds, doubled for every earlier penalty. And penalties were forgotten only after an
hour with no takeover and no absence, so on any real machine they could only grow.

## Options

| | |
|---|---|
| Only let penalties decay | On paper. All 400 preferred leaders lead only after two seconds with no takeover anywhere, and takeovers came in ten cycles of every hundred. |
| One score, which decays more slowly the higher it is | On paper. A host that is unlucky once never gets its score down again. |
| Never count a takeover that no absence follows | On paper. A host that is late for every proposal would get the lead back for ever. |
| Excuse a few such depositions, and let the counts of both depositions and penalties decay (chosen) | Two more bytes for each member, and so a new frame version. |

A deposed leader is back after 10 cycles, unless it goes absent meanwhile or already has five depositions counted
against it. Then it gets a penalty, and waits as before. While it leads without trouble, one deposition is forgotten
every 2 s and one penalty every minute. So a host is no longer asked to lead if it is late more often than every 2 s, or
goes absent as leader more often than once a minute. One that fails less often than that now gets its lead back each
time.

| The same start, one run each | Preferred leaders in the lead, counted once a second | Readings with all 400 | Takeovers from a preferred leader |
|---|---|---|---|
| Before | 335 to 376 | 0 of 26 | 1,086 in 26 s |
| After | 364 to 400 | 3 of 23 | 2,125 in 23 s |

There are more takeovers from preferred leaders because more of them lead, and each is followed by a handover.

So many handovers showed an older fault. Followers speak to each other in alternate cycles, by their rank in the
succession, and a handover changes the ranks. Half the time the new leader had therefore not heard the third replica for
two cycles, and marked it absent: 1,150 absences in 5,342 changes of leader. Now nobody is skipped in the cycle of a
handover, and a later run had 43 in 4,886.

## Wrong guesses

- We suspected the core plan, which puts 82 of the rehearsal's replicas on one core. That core's leaders were deposed
  3.1 times each, and the average was 2.7. We left the plan alone.
- Before that we blamed a contended host, and kept the rule. Contention only made the penalties add up sooner.
