# Orders to thousands of turbines

## The problem

At 2,000 turbines in groups of 50, most of ten farm-wide power limits a second expired unapplied. In the simulator all were saved even at 4,000. So the cause lay in
what the simulator does not charge for: the gateway's thread, and the disk.

## What we found

**The plan was a new message, and none was needed.** We meant to add a frame with a bitmap of units. But a row is written against its neighbour ([rows](rows.md)), so
50 requests that are posted together share a frame already, and so do their answers and seals. The gateway just never posted them together.

| Cause | Change |
|---|---|
| The gateway began 32 turbines in each turn of its loop. A busy loop turns less often, so its throughput fell just when it had most to do | An order leaves in one turn, behind stops and single orders |
| The start was one cycle later for each 500 turbines | Four cycles, whatever the size |
| Each request was sent again after three cycles, when its answer could not yet have come and a copy could not make the start | A copy is sent early only if it can still make the start |
| Each turbine asked twice whether the client had left, which is a system call, and took three views of the turbine | Once for each order, and one view |
| Controllers that shared a disk saved in turns, up to 230 ms late | Deleted. [block-log](block-log.md) writes a fraction of the blocks |
| The answer was built as a JSON tree | It is written as text |
| A single order had a frame of its own, and a link dropped what its budget had no room for ([SEED-9](bugs/seed-9.md)) | A request waits for credit, and shares the next frame |

## Each change by itself

The drills have 14 farm-wide orders in 1.4 s at 2,000 turbines, on a machine that others kept busy with compilers. There a gateway waited longer for a core than it ran, so trust only the counts.

| Change | Before | After |
|---|---|---|
| No batches of 32, and a fixed start (drill) | 8,674 of 28,268 saved | 22,768 |
| The block log and no turns, with the above (drill, all of the machine's disk writes) | 90,000 writes | 37,000 |
| Waiting for credit (simulated: 1,000 orders a second to one group, with syncs of 200 ms) | 45 refused, in effect in 383 ms | none, 22 ms |
| Waiting for credit (simulated: SEED-9) | 230 unknown, in effect in 336 ms | 25, 21 ms |
| A budget for answers (likewise) | 25 unknown | none |

The other changes were not measured alone.

## Where it stands

These are single drills on that busy machine, under `chrt -r 1` so that the gateways got a core. None has been repeated on a quiet one.

| Scenario in bench/scenarios | Wanted | Got |
|---|---|---|
| farm-wide-orders, 4,000 turbines | all saved, at the last actuator in 100 ms | all saved, 114 ms. Under a profiler, 18% expired |
| single-orders, with 1,000 turbines | in effect in 40 ms, answered in 60 (p99) | 34 and 63 ms. Before this work, 28 and 58 |
| single-orders, 4,000 turbines | the same | The machine was overloaded while the host returned, and 56 turbines latched a stop |

At 4,000 each gateway's loop is nearly full. Reading frames takes 27% of it, and JSON trees about 20%: mostly the audit entry, which lists every turbine's earlier values twice, and which the other gateway parses again.
A shorter form of that entry is the next thing to try. The profile also showed two ways in which lateness fed itself. A late answer was parsed again to add `slow_disk`, and a gateway asked the other
for thousands of copies every 5 ms. They took 6% and 4% of an overloaded loop, and are gone.

## One state machine

`Subrequest` had seven flags, and `Gateway` tested for a stop on 20 lines among its other work. Now `TurbineOrder` is a pure state machine with four stages, a timer and an answer as its inputs,
and what to send as its output. `AcceptedOrder` has what its turbines share, and `OrderBook` keeps the timers and the room at each turbine. A gateway takes a stop apart in one place, the stage `stop`.

That covers the link. The routes above it still pass an order from the audit trail to the key's claim and the witness by callbacks, and `Api::advance` still polls them.
A route may still narrow an order whose sender may have been shut out, and a unit may still leave out a labelled stop's limits, since every gateway must send one body under one id.

## Tests that changed

| Before | Now |
|---|---|
| `AnArrayWideRequest.LeavesInBatchesThatOthersCanPass` | `...LeavesInOneTurnBehindStopsAndSingleOrders`: a stop and a single order that came later still arrive first |
| `AChangeForSeveralTurbines.LeavesTimeForAResend...` expected 8 cycles at 2,000 turbines | 4 at 10,000 |

A request's last wait used to end at the first resend after its deadline. With fewer resends, two gateways then ended one keyed order in the other order, and a test noticed. The wait now ends at the deadline.
