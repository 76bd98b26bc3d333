# What the gateways cost, and an order for the whole farm

Two gateways took 1.3 cores at 400 turbines, with 400 reads of the status and 200 setpoints a second. The target is 0.3.
At 2,000 turbines and 1,000 setpoints a second they saved one order in ten. A curtailment took about 100 ms, for a target of 50.

**The machine was very busy throughout:** a load of 30 to 300 on 32 cores, from compilers and other arrays. Its caches were
always cold, and a gateway often waited for a core. So trust the CPU figures to about 0.05, and latencies at 2,000 not at all.

A drill of 400 collapsed there, and its gateways then did other work. So `tidal-gateway-bench` runs real gateways against one
thread that speaks for every replica. It gave the drill's 1.3 cores.

## The floor

At 400 turbines, for both gateways, from `perf record -e cpu-clock`:

| Work that the load demands | Cores |
|---|---|
| the kernel's sending of 400 statuses a second, about 190 kB each | 0.08 |
| writing that status anew every 50 ms | 0.03 |
| receiving 24,000 reports a second, and checking their two tags | 0.04 |
| one commit and sync for each order, at 0.2 ms | 0.04 |
| about 2,000 wakes a second, at an estimated 20 µs | 0.04 |
| in all | 0.23 |

## Each change

`tidal-gateway-bench scenarios/calm.toml --hosts 3 --duration 3`, in stations of 50. Each row adds one commit, and the rows
took turns. A starved gateway batches more, so in these runs the first row costs 0.9 and not 1.3, and the gains look smaller.

| Change | Cores, three runs |
|---|---|
| none | 0.89, 0.87, 0.93 |
| a setpoint rewrites its own line of the status, and not all 400 | 0.85, 0.86, 0.87 |
| an order is hedged after 7 cycles, not 3; an answer takes 3.5, so both gateways had served most | 0.72, 0.75, 0.78 |
| a snapshot computes each view once, not three times; the key table computes none | 0.63, 0.65, 0.73 |
| numbers are written without parsing a format | 0.71, 0.72, 0.66 |
| the clock is one call, not three | 0.66, 0.59, 0.66 |
| a poll every 2 ms, not 1, and no turn of the loop after a read | 0.60, 0.67, 0.62 |
| the other gateway's audit entries may wait 10 ms to share a commit | 0.54, 0.64, 0.64 |
| a client's orders share one reading of the cycles | 0.58, 0.59, 0.55 |
| a link is found from its unit's number | 0.59, 0.57, 0.58 |
| events that are ready together share a turn | 0.64, 0.55, 0.58 |

The profile shows what that noise hides. With cores to spare, the first five changes took the total from 1.30 to 0.83, and the
status's part from 0.28 to 0.05. The next three took it to 0.70, and the final tree took 0.76. The last two gain nothing measurable at 400; they are for 2,000,
where finding and checking links took a quarter of a core.

**The target is missed by a factor of 2 to 2.5.** No single cause is left. An order still makes two commits at its gateway and
two exchanges with the other, as an entry and its result. A report costs 6 µs, mostly in cache misses.

At 2,000 turbines (`bench/scenarios/large-farm.toml`) the gateways could not get the 1.9 cores that they wanted. The old ones left 87 to
97% of the orders unsaved in every run. The new ones left from none to nearly all, with the machine's load. **So it is not shown that they carry it.**
Without the 400 reads of the status, one run at a load of 56 saved all 4,990 orders: 41 ms by the median, 124 ms at p99, and 1.8 cores.
The whole farm's order reached its last unit in 55 ms. With the reads, each gateway's one loop is at its limit.
Overload fed itself in two ways. Once a client's estimate of the cycles was stale, each of its orders read them anew, which took
0.28 cores. And once a read took 30 ms, each went to both gateways. A client now waits three times as long as that read last took,
up to 200 ms. That last change is not measured alone, and did not prevent the collapse.

**Tried or weighed, and not kept.**
- Huge pages for the heap (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`), side by side: 0.59, 0.57, 0.57 against 0.60, 0.57, 0.60.
- Delaying the commit of an order's own result would save another sync. But the client has been answered by then, so a power cut would
  leave more entries that say `begun`. Not built.
- Reports from followers at a lower rate would save up to 0.1 cores. But a replica's own report is how a gateway knows that it hears
  that replica, and every rule on staleness counts in that period. Not built.

## An order for the whole farm

Nearly all of the delay was chosen: the common start cycle lay 8 cycles ahead, and one more for each 300 turbines. Four of those
were for a resend, so every turbine waited in case one lost a datagram. A power limit for 100 turbines or more now leaves them out.
A unit that needs a resend starts late, and says so. Smaller orders and other changes keep the margin, as no grid times them.
The gateway also sends 1,280 turbines' requests in a cycle, not 320. The lead is now 4 cycles at 400 turbines and 8 at 2,000, where it was 9 and 14.

A killed gateway's connection is reset, and the client goes on at once. A gateway that hangs or loses its power says nothing, and
an answer for the whole farm is not due for 20 cycles. Sending to both from the start would double the work and the audit entries,
and make each gateway's own refusals `unknown`. So until the start cycle the client also asks that gateway for `/healthz`, and
hedges if that takes three cycles.

`curtail_effect_ms_max` in real drills of **100** turbines on three hosts, with 50 setpoints a second, in turns. All cycles were served.

| | Before | After |
|---|---|---|
| `scenarios/dispatch.toml`, 4 s | 74, 81, 76 | 40, 39, 44 |
| `bench/scenarios/dispatch-gateway-dies.toml`, one kill and one hang | 175, 77, 175 | 59, 55, 58 |

So a hang misses 50 ms, by the three cycles that it takes to notice. `make bench BENCH="--parts dispatch gateways large-farm"` measures the full sizes.

## Where the rest goes

Two runs of `022c1c42` at 400 turbines took 0.56 and 0.63 cores, on five overloaded cores, where a gateway batches more. In the
second, `perf` gave 14% to receiving frames, 14% to the loop's turns, 14% to the workers and their syncs, 11% to `sendmsg`, 11% to
answering calls and 9% to `epoll_wait`. So no one part, even if it cost nothing, would bring the total to 0.3.
