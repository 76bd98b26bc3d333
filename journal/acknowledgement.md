# Three reasons why an operator waited

The target is an acknowledgement within 40 ms (p99), also while hosts fail, and under 0.1% refused. Listing the slow
requests of a drill by when they were sent showed that they came in bursts, each with a cause.

**A dispatch saturated the disk.** A dispatch is a new power limit for the entire array. So 1,200 replicas on one
machine synced in the same cycle, and every other setpoint queued behind them.
[Faster writes had not helped](setpoint-gateway.md). Now replicas that share a machine save a change for many turbines
in batches, 50 to a cycle, unless another request is waiting. The change takes effect no later; only its own answer
waits, for up to 24 cycles. A real host's 30 replicas are all in the first batch.

**Simultaneous restarts starved the gateways.** With all leaders killed, few requests were slow at the kill. Most were
slow when the 400 processes came back. One 7 s drill each on a busy development VM, three rounds of kills, p99:

| | Answered | Rejoined |
|---|---|---|
| starts at low priority, save threads at real-time priority | 217 ms | 366 ms |
| no change, but the folders in memory | 162 ms | 232 ms |
| starts 1 ms apart | 52 ms | 443 ms |
| starts 2 ms apart | 67 ms | 837 ms |

So it was not the disk, which was the first guess, and priorities, the second, did not fix it. What exactly the starts
contend for was not found. The supervisor now starts 32 at once, which is a host's worth, and then one each millisecond.

**Every answer waited for the next cycle**, though a sync takes about a millisecond. A replica with an answer pending
now checks its disk every other slot.

Old (e7fa1c0) against new (f3d4b69), in turn on a quiet 32-core EPYC VM: `tidal drill scenarios/NAME.toml`, 400
turbines, three runs each. Every promise held, no cycle was missed, and no request was refused or unknown.

| p99, ms | Answered, old | New | In effect, old | New |
|---|---|---|---|---|
| `dispatch`, single setpoints | 102 / 103 / 123 | 19 / 18 / 18 | 49 / 48 / 48 | 45 / 46 / 45 |
| `dispatch`, the last turbine (worst) | | | 104 / 104 / 102 | 100 / 104 / 97 |
| `leaders-killed` | 110 / 118 / 97 | 19 / 19 / 18 | 125 / 128 / 76 | 45 / 45 / 44 |
| `host-stall` | 25 / 25 / 25 | 17 / 17 / 17 | 45 / 45 / 44 | 44 / 45 / 44 |

The price: 400 replicas that restart together are reintegrated after 410 ms, not 208 to 250. An earlier 52 ms in one
`host-stall` run did not recur, old or new, so its cause is not known.

## Refusals at slower cycles

A unit keeps a receipt for each request, to recognize a repeat. Receipts are kept for a count of cycles, but operators
send by the second. At 20 ms the hottest turbine's 40 a second needed about 65 receipts, and there were 56. Now there
are 68, and when they run short the setpoint state drops a receipt soon after its request must have expired. The state
records how far it has dropped receipts, so that a missing receipt is never taken for proof. `tidal sim`, 400 turbines,
30 s, 5,998 setpoints, one seed:

| Cycle | Old (428eb44): refused, unknown, p99 | New |
|---|---|---|
| 20 ms | 148, 29, 912 ms | 0, 0, 34 ms |
| 30 ms | 450, 52, 1,375 ms | 0, 35, 1,023 ms |

A turbine can sustain about 1.1 requests a cycle. At 30 ms the hottest is sent more than that, and still queues.
