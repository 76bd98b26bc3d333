# 3.5 billion commands a day

Records were already compressed and capped. We measured them under `tidal up`: the plant's log took 33 bytes a command,
which is 115 GB a day at 400 turbines.

Most of an entry is as it was a cycle before, but its time stamps and sensors are noise, and they cut every match short.
So we tried turning each chunk into columns of differences. The same 6 s of 400 turbines, packed again in each way:

| | Plant only: bytes a command | With the replicas' records | CPU for the latter, ns a command |
|---|---|---|---|
| as encoded | 133 | 346 | |
| zstd 1, as it was | 33.3 | 108 | 950 |
| zstd 6 | 32.0 | 101 | 3,550 |
| **columns, zstd 1** | **14.5** | **67** | **830** |
| columns, zstd 6 | 13.2 | 63 | 2,120 |

We expected to pay for the rearranging, but zstd wins back more than it costs. A later run of the finished writer took
62 bytes in all. We did not try to go further by rounding times or leaving out hashes, which are the checker's evidence.

## Saying what was lost

Three holes showed when we read the code against a full disk:

- Each chunk counted what had been lost before it, so on a disk that stayed full the count was never written. Now a file
  ends in an empty chunk, whose space is already allocated, and the count is written there.
- Under `tidal host`, a ring that overflowed was counted nowhere. The count is now in the chunks too.
- A supervisor that could not create its first file refused to start, so a restart on a full disk would have left a host
  down.

We chose not to delete old records to make room. If something else is filling the disk, it would then take the space of
the entire log, a file at a time.

Nothing told the operators either, as a supervisor has no link to a gateway. Rather than add one, it sets a flag in each
node's ring, and the flag is carried by the samples and reports that are sent anyway.

## A writer that falls behind

With a quarter of the CPU withheld, a drill lost 850 records. One ordinary thread both drained the rings and wrote the files, so
either a slow disk or cores full of real-time work could outlast a ring. We did not find out which it was, and removed both.

| Option | Verdict |
|---|---|
| larger rings | no: a ring is resident in its replica, so every replica would pay all the time |
| the writer at real-time priority | no: it would compress among the replicas, and still wait for its disk |
| a second thread that only copies, at the replicas' priority, into a backlog of at most 512 KiB a node | kept: that is eight more rings, and takes memory only while the writer is behind |

The first two were not built. The copying thread also distrusts a ring's positions, since a node that overwrote one could
otherwise have kept it copying for ever.

`Recording.*` shows it on a disk that hangs, under sanitizers too. It has not run with CPU withheld, and it cannot help while the
hypervisor withholds the copying thread's own core. That thread allocates, so a writer that is preempted inside the allocator can
hold it up, but backlogs grow or shrink only around a time when the writer was behind.
