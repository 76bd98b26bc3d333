# Growth and the export limit, without guesses

**The problem.** Gateways inferred three things that nothing recorded: whether a new turbine's order to run was anybody's (17 bugs),
whether cycles had run on since a ramp began (FARM-7, NEW-274, 309, 352), and which of two orders was the later after a cold start
(FARM-6, NEW-135, 149, 151). Each fix added an inference. None of what follows is model-checked.

## A new turbine

It is born stopped, and `tidal grow` sends an order to run on revision 0. The unit refuses that if the turbine has ever been told
to run or stop, so the command is safe to repeat. In a stopped farm it sends a stop. Without that, a repeat months later would start
turbines that nobody had meant to run.

The wait for the other turbines' lower shares moved from the release to the write. An uncounted turbine gets its share only once the
others have theirs, so its share is the proof, and later cold starts need no rule of their own.

## The ramp

The acting gateway moves the target at the ramp's rate, by its own clock. Each allowance says how far is left, in 4 bytes, and another
gateway goes on from the freshest. With no allowance left the turbines have only their shares, so the ramp is over in fact.

Starting again from the output was rejected: a finished slow ramp would be replayed whenever both gateways restarted at slack water.
The cost is that a ramp ends if no gateway acts for longer than a lapsed allowance holds, 14 s by default. It used to be taken up again.

## Which order is the later

A gateway vouches only once the unit has its newest order. So after the last vouch, any new order outranks all old ones. Until then:

| Option | Why not |
|---|---|
| a gateway raises no share at a unit that owes *it* a vouch | it hands its old order to the other gateway, which is not owed, and that raises it |
| none raises at a unit that owes *any*, but all may during the hold | an order given during the hold loses to an older one from a gateway that returns. And while a gateway is left out, no higher share is ever repaired |
| an era in the ordinal | 12 bits are left, and a gateway that lost its disk does not know the era |
| the ledger's stamps | they follow wall clocks (FARM-6) |
| **each order names those that it replaced** | chosen |

That was tried once before, and undone for NEW-149 and 151. What was missing then was the hold, and a gateway's memory of the newest
share that it has seen. An order that reached no unit and only one gateway's disk is lost with that disk; nothing can show it.

Names alone left two holds that never ended, in 2 of 3,000 seeds. The simulator's model of the ledger kept only the newest order, so a
restart broke the chain of names; the real ledger keeps them all. But two orders that are given at once name each other in neither, and
a power cut before the later one had reached a unit held that unit until someone set the limit again. So an order now also records
whether all the units had been vouched for when it was given. If so, any higher ordinal is later. Writing the lower share under a
higher ordinal would have ended every such hold, but one unit that returned with an old limit of zero could then have stopped the farm.

## Two limits that cannot be ordered

A gateway followed the highest ordinal, and doubted it only where a unit's share disagreed. So one gateway could show a limit that another
doubted ([EXPORT-1](bugs/export-1.md)), and a doubt held turbines until a person came ([EXPORT-2](bugs/export-2.md)). Only the last option was built.

| Option | Verdict |
|---|---|
| Every gateway doubts what its ledger cannot order | It ends the wrong answer, and adds holds |
| A gateway settles the conflict with an order of its own | That could displace an operator's later order |
| **The lowest limit that nothing has replaced holds, under the highest ordinal** | Gateways with one ledger agree, and no frame changes |

Only orders in the ledger count, so a unit that returns with an old limit of zero still cannot stop the farm. A gateway's old disk can, if
every order that replaced its limit has been lost. The conflict is then shown. The search through chains of names is gone, but the code
grew: a share that is known only from a unit still needs the old doubts. And a restore leaves out replaced orders, which broke the
chain, so the restored order now names the one that the gateways follow.

That rule alone mended four of the five seeds. It had three faults:

- **It was slow.** Seed 7028033 was released 2.4 s after the gateways could hear the unit, and the oracle allows 2. A gateway waits 1.5 s before it
  writes another's order, so that the one which took it can begin the ramp. But no gateway took the outcome of a conflict, so all of them waited. Now none does.
- **It brought back old limits.** We had thought only of whole ledgers. One that is catching up gets a log at a time, and may have the first and third
  of three orders. The first then seemed to stand, so the gateway showed it and would have written its share, which no gateway raises under one ordinal. Now a gateway shows `unknown` while an
  order is named but missing, and could have replaced the lowest. That ends when it comes, or when every other gateway has been heard to lack it.
- **It was silent.** A conflict lowers the farm's output on nobody's fresh order, and the alarm that the doubt used to raise was gone. A conflict now raises `export_not_in_force`.

For the second fault, each order could have named the last one of every log instead. That needs no waiting, but grows with every restart of a gateway.

## An oracle for what is shown

No campaign could have found EXPORT-1, because the simulator judged only the units' shares. It now reads each gateway's status every 20 ms.
That draws no random number, so seeds play as before.

For these runs we edited the generator, so that every seed has whole gateways, and 10 orders in 14 are export limits, where it is 1 in 7.

| Seeds | Build | Failed on the export limit |
|---|---|---|
| 7700000..7700999 | the lowest limit holds | 23, all [EXPORT-3](bugs/export-3.md) |
| 7700000..7703999 | EXPORT-3 mended, and the oracle also demands a limit in force after 5 s | 0 |
| 7710000..7711999 | b1086a37 | 0 |

Two of the 4,000 lost a turbine's own limit (7700177 and 7702602), and their scenarios do so on 022c1c42 too.
With the generator as it is, `tidal campaign --seeds 7610000..7617999 --only whole` passed on 20aa956e.

A limit can still stay `unknown` until it is set again, with the lower share in force. That takes an order which a unit has and every
ledger has lost, or the late arrival of one that replaces the lower side of a conflict. The oracle excuses the first, and no run reached the second.

## The 18 units of seed 880305

Four more runs of that seed on 793f886a did not show it, and the first run's record is gone. A directed run gives the same picture: a
spare takes over one host (18 replicas in the audit), a higher limit is ordered, and a blackout puts old disks back. Exactly that host's
units stay held, on their former hosts, and lack the order. The hold was right, and the audit's engineer never confirmed it (G2).
The missing order was the product's fault, NEW-135 (X4). With a lower limit the same units were held, but none lacked it.
