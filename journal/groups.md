# The node becomes the group

## The problem, and how we knew

A replica's step needs 0.9 µs, and the released build spent about 36 on it. A turbine-cycle needs about 160 bytes, and took 1,740
([where-the-time-goes](where-the-time-goes.md)). Each replica had a process, a clock, links and whole frames of its own. On three rented
8-core servers with one dead, 400 turbines missed a median of 43% of their cycles, and 1,000 did not start.

A probe whose replicas only spin showed that bytes matter as much as CPU. These rows took turns, eight times, with 1,000 turbines
and one of three servers dead. The figures are unserved cycles per million.

| A step, and a turbine-cycle's bytes | Median | Range |
|---|---|---|
| 38 µs and 1,470 bytes, as released | 608,245 | 110,835 to 874,804 |
| 10 µs and 1,470 bytes: many replicas in a process, with the released frames | 195,811 | 71,146 to 371,808 |
| 3 µs and 240 bytes | 18,984 | 375 to 237,406 |

So to put replicas in one process was not enough. A throw-away spike, which also shared their links and their clock, took 10 µs and 154 bytes.
It had no disks, moves or spares. It also had no budget for a link, and in three runs of six it flooded the servers' network and never recovered.

## The decision

A *group* is up to 50 units that share their hosts and their phase. All that concerns links and time belongs to its four nodes, and
`Replica` and `TurbineNode` keep the rest. A group of one is the same code. These choices differ from the spike, or were not in it.

**A node is named by its group's first unit.** The spike numbered groups, which gave every id two meanings, and would have made old turbine 3's
keys those of group 3. With the first unit's number, a group of one has the ids, keys, ports and folders that it had before. So an existing site
needs no new keys, and the old tests were a base line for the lift: any difference at groups of one was a bug.

**Rows are read as they arrive.** The spike kept them in an arena until the unit's turn, so as to finish one unit before the next. An arena needs a
size, and a rule for when it is full. Reading at once needs neither, and keeps the order of events that the protocol was tested with. A replica's checksum is
checked on its first use in a wake, and taken again after its last.

**A replica that starts anew makes earlier rows stale, as a restart does.** The spike saw no argument that needs this, but had not checked. It costs
one sequence number for each link, so we kept the old argument whole in place of making a new one.

**A corrupt replica is built from a copy of what it last saved,** and only once a save in progress has ended. The answer that waits for that
save may still be sent, so the next replica must begin with it. The copy has its own checksum. The rebuild allocates on the cycle's thread, as the restart in place did before.

**Two hosts may hold one seat,** since each unit decides its own move. A clock reads only one of them, so that the proof of P5 still counts each seat once.

**A leap raises the unit's lead, and moves no clock.** We considered three rules:

| Rule | What is wrong with it |
|---|---|
| A group leaps only while none of its units runs | One unit whose disks are an hour ahead never starts |
| Any unit may move the group's clock | The other 49 lose three cycles, which breaks P4 |
| Each unit has a lead over the clock | The lead must survive restarts |

The turbine sets the lead, and raises it only while its run has no base. Replicas take it from samples. While no sample comes, the greatest lead that
anyone tells counts, so a station that has lost its disk learns it again. The station and each replica also save it, and use the saved lead only if
their clock is behind the cycles on their disks. After a restart of every node, the clocks begin beyond those cycles anyway, and the unit is back in step with the array.

The lead was the riskiest part, and our first version was wrong twice. A replica that had missed a leap counted as synchronized, because its node's clock was, although it was an hour
behind its unit. So rows must now confirm the lead too (`LeadProof`). And only the station saved the lead. When it lost its disk while all three controllers restarted, and another group's
clock ran on, the turbine sampled cycles that were an hour old ([SHOAL-1](bugs/shoal-1.md)).

**Lanes, mailboxes and envelopes stay for now.** They carry a node's frames as they carried a replica's, which kept two networks, the defence against floods and
shedding working throughout. In a group of 50 they cost one more wake and one more tag for each datagram.
