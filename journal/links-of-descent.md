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
