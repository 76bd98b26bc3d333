# What format 13 adds, and why

Several bugs could be mended only by a new field or another step. They share one format. Unless a figure is given, the options were weighed
by reading, and not run.

## Limits beside a stop

A stop must get through a hold and outlast its sender. The limits beside it must not ([WITNESS-10](bugs/witness-10.md), [DEADLINE-5](bugs/deadline-5.md)).

| Option | Why not |
|---|---|
| Gateways always send the stop first, and then the limits | This was the plan. But every such order becomes two revisions, and a retry across the raise sends another body under the same id. |
| The step keeps the lower limit | The answer would be `saved` for a limit that is not in force. |
| **The unit leaves the limits out, and its receipt says so** | Chosen. There is one id and one body, whichever gateway is late. The receipt's lowest two bits carry the reason, so the state does not grow. |

## An order's expiry

A switch, drain or confirmation began its life anew at each hop ([FRAMES-1](bugs/frames-1.md)). We first meant the gateway to name a cycle, as it does
for a request. But the replicas of a blocked unit need not agree on the cycle. A frame's round trip bounds its age on the receiver's own clock, and
works for a gateway of the last release too. So the first replica sets the expiry, and the forwarded frame and the note carry it.

## A switch of law

A new law has no command to hold while a reading is bad ([LIBRARY-2](bugs/library-2.md)). The step could hold the last one for it, but then no law would
watch for overspeed. So the old law goes on.

A curtailed library hands over its rotor at up to 110% of rated speed ([LIBRARY-10](bugs/library-10.md)). To slow it before the switch would make every
switch take seconds. Instead the shipped law's guard begins 4% above the speed that it finds, and only moves down. In a storm under 600 kW, the farm's peak
fell from 1,614 kW to 630 kW (one run each).

## A lost latch

A request can now make the unit refute its turbine's run, and the unit reports which stop it did that for ([LATCH-4](bugs/latch-4.md)). The count of
restarts could not settle this, since a gateway that saw a trip before the first pair has no sure count. Nor could the cycle of the last lifted stop be
compared, since cycles can go back. So stops are matched by name alone.

A search of 400,000 random histories had 9 lost trips and 10 needless objections ([UNIT-1](bugs/unit-1.md)). In each loss a confirmation had joined a
history without knowing of its trip, as a latch raises no mark. To raise one would not help a gateway that dies before it sees the new mark. So the ancestry
says which points were joined, and only the others vouch for a latch. That left 23 objections in a million histories, which we first
took all for [HOLD-4](bugs/hold-4.md):

| Objections | Cause | Change |
|---|---|---|
| 9 | A gateway's disk was older than the ancestry, but had only a note of a latch. That is HOLD-4. | The search now dates such a disk by its note. |
| 11 | A long hold kept an ancestor for gateways that the site does not have. | Each vouch drops those gateways. |
| 3 | A latch's note named a generation that the gateway had not checked, or lagged behind its entry. | The note moves on once the unit is released. |

A fresh million had one more: the ancestry kept nothing for a gateway that was left out after it had confirmed. It now keeps the first point that reaches the owed mark.

## A lowered format

To treat it like a lost law would hold the turbine until all three replicas could agree on a raise ([TOOLS-13](bugs/tools-13.md)). But no order lowers a
format, so there is nothing for an engineer to choose. We first had the gateway raise it once the hold was over, since before that it would count as a new order
on disks that may yet be replaced by the right ones. But `upgrade --check` then passed 0.1 s after `confirm-locks`. So a confirmation now waits for the raise, where one is possible.
