# A turbine that gets 600 requests a second

**The problem.** A unit keeps a *receipt* for each recent request, so that it recognizes a repeat. The receipts were
part of the state that every proposal carries, and a proposal is one datagram. Once they had filled it, the unit could
take no more, which capped a turbine near 110 requests a second. `scenarios/busy-turbine.toml` shows it: of 1,000
setpoints a second one turbine gets about 600, and more than half of all requests were refused. Idempotency keys were
never in the per-cycle state, so they were no part of this.

**The options.**

- *A sequence number for each gateway*, as in Raft's sessions. Not built. A client hedges one request id through two
  gateways, and only the id can tell that the second is a repeat.
- *Larger proposals, in fragments.* Not built. 600 a second for 0.55 s is 3 kB, in every proposal and every copy of the
  state.
- *Replicate only the newest 32 receipts.* Chosen. A decided receipt never changes, so each replica copies it into a log
  of its own (`core/unit/revision_log.hpp`), and the leader proposes nothing that might be a repeat. A replica that was
  away has a gap in its log. The gap is never filled, because it matters only for requests that are old enough to lie in
  it.

**Its price.** Followers cannot check a repeat that is older than 32 revisions, and so trust the leader on it. A replica
that leads just after missing more than 32 revisions lets the requests from that time expire.

## Measurements

`tidal drill scenarios/busy-turbine.toml`, which kills every leader midway. 400 turbines on a 32-core development VM,
every run that was made:

| | Saved | Refused | Unknown | Answered (p99) | Memory a replica |
|---|---|---|---|---|---|
| de00389 | 3,801 | 4,275 | 74 | 695 ms | 254 KiB |
| with the log | 8,150 | 0 | 0 | 16.8 ms | 297 KiB |
| and with the refusals below, three runs | 8,150 | 0 | 0 | 16.9, 17.7 and 22.6 ms | 297 KiB |

The memory is that of the entire commit, which has other changes too. We expected the gateways' HTTP, audit trail and
scans of waiting requests to add to the simulator's 16 ms. They added 1 to 7 ms, on 0.8 of a core for both, so we left
them alone.

We compared `setpoints.csv` with a gateway's audit trail for each of those runs with the log. Each turbine's revisions
had no gap and no repeat, and their start cycles were in order. Each request had a line with its own start cycle, and
each `before` was the value that the previous revisions had left. A request that was hedged has a line for each gateway.

**Scale, in virtual time.** `tidal sim` for 3 s, with two gateways, 1,000 setpoints a second and Zipf 1.1:

| Turbines | Hosts | Saved | Refused or unknown | Answered (p99) | Datagrams per turbine-cycle |
|---|---|---|---|---|---|
| 400 | 40 | 3,025 | 0 | 16.1 ms | 10.14 |
| 4,000 | 400 | 2,986 | 0 | 16.2 ms | 9.88 |

## Beyond capacity

A unit now takes about 1,000 requests a second. A gateway already refused the excess as `busy`, but with a 409 and no
hint of when to retry. Three other things were wrong.

- **A refusal used up the key.** Claiming an idempotency key fixes the request's expiry, 45 cycles ahead, so a client
  that waited a second could never succeed with it. A new key is now turned away before it is claimed. The last quarter
  of the queue is kept for claimed keys and for retries.
- **Each refusal wrote two entries to the audit trail**, for ever. Most now happen before the audit trail, which records
  about one a second with a count.
- **We first gave every gateway the same limit.** Four gateways then overfilled a replica's queue of 256. In 4 simulated
  seconds at 3,300 a second, 612 requests were refused only after 400 ms or more. Now the gateways divide the queue
  between them.

A script sent 3,000 requests a second to one turbine of a real `tidal up` of 400, for 4 s through both gateways. One in
twenty had a key. The counts are of the second of two runs, and the times are the worse of the two.

| Request | Count | Answer | After (p99) |
|---|---|---|---|
| to that turbine | 4,175 | saved | 221 ms |
| | 7,455 | 429 | 1.7 ms |
| | 370, with keys | 503 | 1.9 ms |
| 50 of those keys again, a second after the flood | 50 | saved | 77 ms |
| a stop of that turbine | 40 | saved | 52 ms, the slowest; 11 ms was the median |
| to other turbines | 400 | saved | 35 ms |

None expired. In a drill at 3,300 a second, whose clients hedge, what was saved took 183 ms (p99) before these changes
and 123 ms after.

The shorter queue has a price: when disks stall, a turbine that gets 600 a second starts to refuse after about 160 ms,
and not 210 ms. That is by arithmetic, with every request hedged. With four gateways it is half as long.

## Requests for a unit that has not been heard

300,000 fresh seeds on `1fd7268` (from 7140270105000000) broke no promise, but four failed because a gateway never went
back to sleep. It had just started under 1,500 requests a second, and had as yet no time from its units. Only requests
that had been sent counted against a turbine's share, so about 1,800 waited for a first report, and each was looked at
in every cycle. They now count too, and the rest are refused as `busy`.
