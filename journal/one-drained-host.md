# A unit keeps one drained host

## The problem

A unit knew only of a drain of one of its own replicas. So the drain of an idle spare, or of a host that a spare had replaced, held
nothing: replicas moved there, a second drain was allowed, and stopping both hosts stopped the farm ([MOVES-4](bugs/moves-4.md)).

## The options

| Option | Result |
|---|---|
| Gateways note such drains in their ledger | It was built first, as it needs no new format. It took 222 lines, with a search of the trail for each note's end. A cut-off gateway lacked the note, and units choose spares by themselves, so [MENDED-7](bugs/mended-7.md), [RETEST-14](bugs/retest-14.md) and [HISTORY-3](bugs/history-3.md) followed. |
| Each unit keeps a list of drained hosts | Not built. Each entry takes 8 bytes of a report that had 22 left, and a unit can use 7 hosts. |
| The unit's one drain may name any host that it could use | Chosen. It needs no new field, only a step of format 13. |

A unit moves no replica to its drained host, and takes no second drain. Every race between two drains, or a drain and a move, is
then decided by its log. A spare's drain goes to every unit, so it bars all others on the site until it ends.

## The wrong guess

That engineers need to drain a spare and another host at once. Each of the notes' cases came from allowing that, though the manual
has always said to expect one host at a time.
