# Rows as differences

A turbine-cycle took about 1,520 bytes of UDP payload in 1.6 datagrams, and about 160 bytes of that are new: a digest in each sample and vote,
and a few values that drift. Putting a [group's](groups.md) rows into shared frames saves headers but no rows, and it loses the old
differences between neighbours inside an envelope. `core/link/row_codec.hpp` and `references.hpp` describe what we built.

A throw-away spike had shown 154 bytes, and three traps, all of which shaped the design. References lie outside the tag, so one flipped bit
made a replica start anew 90 times a second. The header's echo is no acknowledgement, since challenges echo dropped frames. And references are
best renewed whenever possible: every 1, 2, 8 or 64 messages gave 153, 153, 156 and 171 bytes.

## Result

`tidal sim`, 1,000 turbines in groups of 50 on three hosts, two gateways, 200 orders a second, 10 s, one seed: **161 bytes and 0.24 datagrams**
a turbine-cycle. We had required 210 and 0.3, and aimed at 160 and 0.2, so both aims are missed. The datagrams are three samples, three votes and three heartbeats
for each group and cycle, and then reports, orders and acknowledgements. A sample takes 20 bytes of its 253, a vote 15 of 174, a heartbeat 1.4 of 121 and a
report 22 of 508. Writing and rebuilding take about a tenth of the simulator's CPU, or 0.2 µs for each row at both ends together.

## What each part gains by itself

Each line takes one part out of the finished codec. The array is one group of 50, with 10 orders a second, for 5 s. The peak is that of the busiest 100 ms, which is the start.

| | Calm bytes | Peak bytes | Otherwise |
|---|---|---|---|
| All of it | 150 | 297 | |
| Whole rows, and no budget | 2,189 | 2,534 | 1.7 datagrams for 0.22 |
| No references, only the neighbour | 296 | 370 | |
| New places for every row | 154 | 333 | |
| Subtracting byte by byte | 150 | 286 | |
| XOR | 152 | 287 | |
| A backlog is not its own reference | | 493 for 352, after a cut of 450 ms | a host that was cut off for 1.5 s is back in 1,070 ms for 480 |

**A wrong guess.** We expected signed digits to save five bytes a sample, because a small step then never carries into a second byte. They save nothing:
a digest's difference needs a ninth digit a quarter of the time, and that takes the gain back. They stay because they are the portable way to subtract eight bytes at once.

**The largest gain in trouble was not in the codec.** A log entry names three incarnations, which were hashes of the process, the unit and the life. They were
24 bytes that no neighbour could predict, in every resent entry, and in every sample after a missed vote. Now the unit is added to the hash. A station's samples during a cut fell from
6,050 bytes a cycle to 3,070, a replica's disk report at the start from 11 bytes to 4, and the peak of the start from 346 to 296.

## Decisions

| Question | Choice, and why |
|---|---|
| How are frames numbered? | By the header's sequence number, with an acknowledgement of their own. A second counter would have been outside the checksum. |
| Does a row name its reference by slot or by frame? | By frame. A frame that comes late is then recognized for certain, and the hash has only flipped bits to catch. |
| What heals a disagreement? | The receiver names the last frame that it refused, and the sender forgets everything. A flipped bit costs one cycle of one link. |
| Frames that wait for a save? | They use no reference and offer none, so they can arrive at any time or never. They are still written against their neighbours. |
| Groups of one? | Whole rows. Their envelopes already hold differences, and references would cost each of 1,200 processes cache misses. We did not measure the alternative. |
| Simple devices? | A turbine is sent differences only after it has said that it reads them. |

## Tests that moved

| Was, in `tests/wire/endpoint_test.cpp` | Is |
|---|---|
| `UsesTheNewestFormatOfBothEndsThroughARollbackAndAnUpgrade` | `Rows.AreInTheNewestFormatOfBothEndsThroughARollbackAndAnUpgrade`, for both layouts |
| `AMessage.AlwaysFitsAFrame` | `AMessage.AlwaysFitsARow`. A report of the most signals now goes in two rows |
| `ACandidate...`, `ANewGateway...` | the same behaviours in `tests/link/unit_links_test.cpp` |

`tests/fuzz/targets/rows.cpp` gives the reader any payload under a true tag. `ALinkOfAGroup` runs 40 seeds of loss, delay, copies, restarts and flipped bits.
