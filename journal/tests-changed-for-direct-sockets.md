# A second reading of the tests that changed with direct sockets

Someone who wrote none of these changes read each fault test and judge that changed from 6deda3e0 to 70a7e7fe. This is a reading, and no old test was run against the new code.
For the deleted tests of lanes and envelopes, it compared most pairs only by their names and by the lists in [direct-sockets](direct-sockets.md) and [one-frame](one-frame.md).

## Weaker

| Test | What it no longer holds |
|---|---|
| `AGroupsStore.LosesOnlyTheStatesInADamagedBlock...` | It now saves each unit by itself, and so avoids the new case. A damaged block of a batch loses several units' last states on that disk, and no test damages such a block. [That is by design](block-log.md) |
| `HostsThatAreTooSmall.ServeAllAgainWithinTwoCyclesOfAnOverload` | At first it looked only from 0.7 s on. It has since been made to demand full service within two cycles, as its predecessor did |
| Both tests of `Packing` | Their limits are the same, but their arrays now have groups. Nothing holds a station's groups of one to few datagrams, since nothing packs them |
| `AGatewaysFrames.ToALoneUnitStayShortInABurstOfOrders` | Its predecessor held every datagram to a narrow path. It holds only a gateway's |
| The console's fixture | Between tests it restarts any turbine that has lost its controllers, with no evidence of a stall. A needless stop used to fail the next test, and is now only printed |
| A drill's stall detector | A late controller is now excused for the whole of a stall on any core that it visited, even one that ended up to a cycle before. It is stricter for a punctual one, which gets no excuse |

`TheApi.UpdatesTheTotals...` no longer demands that another turbine's line stays the same. That is no fault test, and `ALargeFarmsStatus` covers the cache.

## As strict

| Change | Why |
|---|---|
| `tidal check` passes over the law's fault at an outvoted replica | It then demands the replay's command, and its test still demands a trip if the pair had the fault |
| The checker's bundles and its search of votes | They change only its memory and speed |
| The audits' faults `stall` and `controllers_die` | They hit the same replicas for as long, and the judge excuses nothing more for them |
| `AnAbusedHost` | The flood, the scribbler, the spinner and the junk are unchanged. A hung controller must stop only its own turbine |
| Scenarios that now say `turbines_per_controller = 1` | That keeps their arrays as they were. We found no test whose array took the new default unnoticed |
| The tests of ports, held answers and garbage, and the flood of old frames | They have the same counts and limits, at the node instead of the lane. The last now also forbids a challenge for a replay |
| `CorePlan`, `CpuBudget`, `ControllerWatch` and `LoadWarningTimer` | The bounds that still have a meaning are the same. Fallback cores are gone, with their tests |
| Tests that damage or block the witness's file | Only its name has changed |
| A farm-wide order's place behind stops and single orders | It now also demands that a stop comes first |
| The trial of a library with hidden state | `errno` is now cleared, and `h_errno` is hidden in the same way |
| The cases of SEED-1, SEED-2, SEED-9, PRESS-1, PRESS-2 and LISTED-34 | They now must pass, with the same faults |
| Counts of processes | They are lower by the lanes |
| Planted bugs | They follow the code. Two went with their mechanisms, and one that the ring of blocks had hidden has a new test |

## The tester's own change

The trial `a_machine_with_another_schedule_is_refused` had failed since types came, which nobody saw, as CI does not run it. It demanded that a host with other ratings exits, but ratings may now change in service.
That case is now the trial `a_host_with_other_ratings_serves_no_turbine_and_raises_an_alarm`. It still demands that the host has no replica in service and that every turbine runs. In place of the exit, it demands the alarm `types_differ`.
Its author wrote this page, so the reading above does not cover it.
