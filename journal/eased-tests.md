# Tests that had been eased

**Problem.** Three commits, `f4c4e10`, `05236da` and `4c34163`, weakened tests so that they would pass, against our own rule. The first two
forgave whatever a stall of the machine might have done, and nothing else kept the old demands. We found them by reading the history.

**Options.** We could put every old demand back on real processes. Tried once on a calm 32-core VM, all ten drills then passed, and so did
the service tests. But on a busy host [ten of 26 drills](../docs/performance.md#every-drill) met stalls that broke their limits, so such tests would
fail with the load of the host, and be run again until they passed. We could copy each drill into the simulator, but copies drift apart. So each drill has
one body, which runs twice: `/real`, and `/simulated` at 400 turbines with the old demands. The nine twins take 15 to 31 s each when run side by side,
and use 60 turbines under sanitizers.

A real machine can meet the demands marked "restored" only because a short stall latches no stop.

| | Test | Was | Eased to | Now |
|---|---|---|---|---|
| 1 | `KilledLeaders…` | every unit lost its leader | some did, and the rest changed leader within 200 ms | the twin has the old demand. On real processes the lead can move as the kill is aimed |
| 2 | `TheCommandOfALeaderPaused…` | as many old commands rejected as turbines | at least one; a unit is excused if it was stalled or stopped, or its replica followed | the twin has the old demand, and excuses no unit |
| 3 | `TwoLostHosts…` | as many restarts as stops | as many restarts as releases, and at least one | the twin has both |
| 4 | eight drills in `faults_test.cpp` | every unit recovered | but for stalls | the twins have the old demand. No real drill may end with a turbine stopped (restored), but a stall may still take its last five cycles |
| 5 | `ABrokenSensor…` | only turbine 3 stopped | and any that a stall stopped | the twin has the old demand. On real processes: restored |
| 6 | `Namespaces…`, at its start | every turbine commanded | or stopped | the twin, `MainJob.HostsCutOff…`, allows no stop at all. On real processes: restored |
| 7 | `Namespaces…`, at its end | every unit recovered | but for stalls | as 4, with that twin |
| 8 | `Host`, `Operator`, `Up`, and later service tests | the array becomes healthy | once a core has stalled for 10 ms, `Attendant` restarts every stopped turbine | restored, and `Attendant` is gone |
| 9 | three `Operator` tests | revisions 1 and 2 | plus the number of those restarts | restored |
| 10 | `Operator.SetsAndCurtails…` | one `status` says 2 of 2 | asked until it does | restored |
| 11 | `Operator.ChangesNothing…` | the needless restart comes after the bad input | before it, to be ahead of any stall | restored |
| 12 | `Up.CommandsEveryTurbine…` | no stop latched | or any core stalled for 10 ms | restored |
| 13 | `Up.TwoArrays…` | both healthy at once | one after the other | restored |
| 14 | `AStepThatTheLeaderMiscomputed…` | obeyed within 3 ms of the claim | within 10 ms | arrives within 3 ms again, and not as a reserve |

Two more of the kind came with later commits, and are gone too: `Demo.KillsTheLeader…` forgave killing a follower after a stall, and the console's tests
restarted every stopped turbine twice a second.

**A wrong guess.** Row 14 looked like a takeover that had become slow. It had not: the command leaves 0.2 ms after the claim. The rig reads the turbine's
verdicts only when the next cycle opens, 7 ms later, so the test already failed in `13ca84c`, which added it. It now reads the verdict then, and
holds the time of arrival that is written in it to the old 3 ms.

**The restored demands can fail.** Four bugs were planted by hand, and each failed its row: one unit's kill not noted as a leader's (1), one turbine
dropping old commands unjudged (2), one turbine never restarted (3 and 4), and the command after a miscomputed step held until slot 9 (14).
