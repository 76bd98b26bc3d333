# Budgets for links

Trouble made traffic. One lost frame doubled a station's load for 30 s, and a host that caught up multiplied it by 13. So 25 lost datagrams on a link that was
half used latched 50 turbines, and no restart helped. A spike of groups without budgets peaked at 6,104 bytes a turbine-cycle after a cut of 300 ms, and
collapsed on rented servers in three runs of six.

`core/schedule/link_budget.cpp` sizes the budgets, and `core/link/channel.cpp` spends them. Groups of one have none, and behave as before.

All figures are from `tidal sim` with three hosts, two gateways and groups of 50, from one seed each. Bytes and datagrams are for a turbine-cycle, in the busiest 100 ms.

## Result

We required a peak of 500 bytes and 0.6 datagrams, and aimed at 350 and 0.4. Calm traffic is [161 and 0.24](rows.md).

| Fault | Turbines | Peak | Outcome |
|---|---|---|---|
| The first start | 1,000 | 292; 0.40 | |
| A host returns with an empty disk | 1,000 | no higher | reintegrated in 105 ms at p99 |
| The same, under the example library | 200 | 409; 0.54 | 400 ms; a group of one takes 380 |
| The plant is cut off for 300 ms | 1,000 | 324; 0.48 | all ride through |
| Two hosts restart | 200 | 417; 0.55 | all ride through |
| The whole site restarts | 200 | 399; 0.55 | |

## What each part gains by itself

Each line takes one part out of the finished links, for one group. The station's calm traffic is 2.9 Mbit/s, and `tidal plan` asks for 14.

| Without | Fault | With it | Without it |
|---|---|---|---|
| the budget | a host is cut off for 1.5 s, on 14 Mbit/s | no cycle lost, peak 299, back in 810 ms | 560 cycles lost, peak 570, back in 270 ms |
| backing off | 1% loss on 5 Mbit/s | no cycle lost | all 50 latch |
| backing off | a host is cut off for 300 ms, on 5 Mbit/s | 420 cycles lost, none latches | 798, none latches |
| the reserve | the plant is cut off for 450 ms | none latches | 8 latch |

These were measured as each was added, so they include what came before.

| Change | Before | After |
|---|---|---|
| Copies only after the acknowledgement shows a loss | 254 bytes when calm | 154 |
| Copies also while one controller is silent, with 1% loss | 2,001 cycles in a million unserved | 250 |
| The first unit's search may take several frames | a busy unit never started again | it starts |
| Two more datagrams and 6 bytes for each input on a station's link, with 64 inputs | a replica was back in 3.7 s | 0.8 s |

## What went wrong on the way

- **A gap at the receiver is no loss.** Frames of one wake overtake each other, so every start turned copies on for 30 s. An outage is no reason for copies either, since
  they would have been lost with it. A link now counts only a frame that is missing although the next one arrived.
- **A budget alone did not end the collapse.** On 1.7 times the calm rate, seven of eight faults still latched all 50, because the budget is five times the calm traffic.
  Hence `congestion.hpp`.
- **Jitter looked like a queue.** With 3 ms of it and a dead host, the first rule turned copies off and made 104 stops. The threshold now grows with the jitter.
- **Samples carried traffic that no budget saw.** They held resent entries, and a stopped turbine's recording for as long as it stayed stopped, which doubled them. In a group,
  entries now go only as backlogs, and every third sample carries a recorded cycle.
- **A backlog after the samples came too late.** The controller woke between the two, so each lost frame cost two cycles. A replica that lacks only the last few entries now waits for them.
- **Copies only after a loss were too few.** That was the plan, but beside a dead host each link's first loss cost the whole group a cycle, and again every 30 s.
  A unit that is down to two replicas copies at once, as a group of one does. Backing off keeps that safe on a narrow link.
- **A fixed budget shortened the ride-through** from 500 ms to about 390, since 50 backlogs take 100 ms. Turbines that get no commands may now spend credit that their link left unused.
  They do so only as fast as the acknowledgements show that the network delivers.
- **One frame for searches was too little.** A unit with many receipts filled it with its reports, and never sent its offer.
- **Deferring rows to the next cycle** was not tried. A row would get a fresh header, which would defeat the checks of its age, and an answer could outlive a failed save.

## What is left

- With 64 inputs, a cut of 300 ms is ridden through, but one of 400 ms latches 6 of 50. A group of one rides it through.
- On a link of only the planned rate, the reserve is hardly used, so the longest ride-through is shorter than on a fast one.
- The planner cannot know a library's checkpoint. The budget brings 50 of 8 kB within 1.5 s by calculation, and ROSCO's has 1.5 kB. Fifty of the largest, 65 kB, would take 11 s.
- Every link's budget is at least one frame a cycle. So `tidal plan` asks more for groups of 2 than for groups of one: 5,100 Mbit/s for a host of 1,000 replicas, against 1,370, and 275 for groups of 50.
- A frame that waits for a save is lost if 64 later frames of its link pass it. The gateway then asks again.
- On 1.7 times the calm rate, a host's return can still cause a stop that is ridden through.
