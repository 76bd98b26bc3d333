# When the lead goes home

**Problem.** The schedule spreads leaders evenly, so a unit hands its lead back to the planned host, but never to one that keeps
stalling. Eight of twelve rehearsals at 400 turbines failed because some leaders were not home within two minutes.

We started the rehearsal's 40 hosts on the development VM, did nothing to them, and read the records of 26 s. The witness saw each core stall
for over 2 ms about once a second. Home leaders were deposed 1,086 times, and **only one of them then went absent**. The rest were late for one proposal,
which the successor made good. Yet each earned a strike: two seconds' wait, doubled for every earlier one. And strikes were forgotten only
after an hour with no takeover and no absence, so on any real machine they could only grow.

## Options

| | |
|---|---|
| Only let strikes wear off | On paper. All 400 are home only after two seconds with no takeover anywhere, and takeovers came in ten cycles of every hundred. |
| One score, which wears off more slowly the higher it is | On paper. A host that is unlucky once never gets down again. |
| Never count a takeover that no absence follows | On paper. A host that is late for every proposal would get the lead back for ever. |
| Excuse a few such lapses, and let both lapses and strikes wear off (chosen) | Two more bytes for each member, and so a new frame version. |

A deposed leader is back after 10 cycles, unless it goes absent meanwhile or has five lapses already. Then it earns a strike, and waits as before.
Leading well takes off a lapse every 2 s and a strike every minute. So a host is left alone if it is late more often than every 2 s,
or goes absent as leader more often than once a minute. One that fails less often than that now gets its lead back each time.

| The same start, one run each | Leaders home, read once a second | Readings with all 400 | Takeovers from home |
|---|---|---|---|
| Before | 335 to 376 | 0 of 26 | 1,086 in 26 s |
| After | 364 to 400 | 3 of 23 | 2,125 in 23 s |

There are more takeovers from home because more leaders are there, and each is followed by a handover.

So many handovers showed an older fault. Followers speak to each other in alternate cycles, by their place in line, and a handover changes
the places. Half the time the new leader had therefore not heard the third replica for two cycles, and marked it absent: 1,150 absences
in 5,342 changes of leader. Now nobody is skipped in the cycle of a handover, and a later run had 43 in 4,886.

## Wrong guesses

- We suspected the core plan, which puts 82 of the rehearsal's replicas on one core. That core's leaders were deposed 3.1 times each, and
  the average was 2.7. We left the plan alone.
- Before that we blamed a contended host, and kept the rule. Contention only made the strikes add up sooner.
