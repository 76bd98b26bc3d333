# Links of descent

**Problem.** A unit remembers eight ancestors. A gateway's entry from before those looked like one from another branch, so it held a turbine that had
lost nothing ([HOLD-4](bugs/hold-4.md)).

| Option | Result |
|---|---|
| Trust an entry that is older than the ancestry | loses locks under a slow clock ([HOLD-1](bugs/hold-1.md)) |
| More ancestors | a report has 22 bytes left, and each takes 12 |
| Gateways keep what each cold start showed, in the ledger | chosen |

**Rule.** A link says: from top T on, generation G has taken in point P. A gateway makes them from the first report of each cold start, and writes those
that the known links do not imply, which is usually one. They never conflict, so they merge in any order, and the last release passes them on unread.
T matters: without it, a copy of the disks from before a confirmation would pass for one from after it.

A gateway does not wait for its ledger before it objects. An objection only holds the turbine, and the gateway withdraws it when the links arrive.

**Check.** `RandomHistories.WithLinksOfDescentHoldNoSoundUnitHoweverOldAGatewaysDiskIs` plays the witness's random histories with shared links, and excuses
no objection for the age of a disk. 200,000 fresh histories passed. Without the links, 10 of 500,000 had a needless objection beyond that excuse.

## Stops that have ended

A unit names only its last lifted stop, and the last that it has latched again. A gateway that was away for two took the first for lost
([CUTS-2](bugs/cuts-2.md), [LATCH-4](bugs/latch-4.md)). So the ledger also has each stop that a gateway has seen a unit name, with a saved state that names it.

- We first meant the gateway that takes a restart to write it. But a replica can latch a stop again with no gateway, and an order's outcome may be unknown. So all write what reports show.
- It counts only if the unit descends directly from that state. Old disks may have undone a latch that was restored.
- A stop, unlike an objection, cannot be withdrawn. So before one, a gateway that may have missed the end of a stop waits until its ledger has caught up, or for 2 s. `fetch_saved` would not do: of two gateways, one that has its own file returns from it at once.
