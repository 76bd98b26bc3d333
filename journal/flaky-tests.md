# Real-time tests that failed now and then

**Problem.** `system.OldDisksRunNoLatchedTurbine` failed once in CI, with nothing else wrong. To find its like, we read the
real-time tests, and ran the side-by-side ones over and over on 12 cores, beside some sixty compilers.

| What failed | Cause | How we know | Now |
|---|---|---|---|
| `OldDisksRunNoLatchedTurbine` | The status shows a stopped plant's last sample for up to 0.2 s. With a quick disk the test took that for the new plant's, and paused the hosts before any first command. A turbine stands still until then, so it rightly latched nothing | The failed run had no missed cycle. With the new plant held back, the wait returned at once, and the test failed as in CI | It waits for the old status to go first |
| `SiteWithASpare.*` | Its spare waits one second, so it rightly starts candidates for a host that is that late at the start | Holding a host back for 1.2 or 2 s failed 6 of 6 runs. A host probes silent peers for up to a second, but we did not see what delayed it in the first failure | The candidates must lapse before the test begins |
| `PromisesHoldThroughMaintenance` | **The product.** A gateway on a machine of its own was held to the housekeeping fifth of the cores. In a lane, both gateways had the same single core | They used up to 97% of it. When another test shared that core, answers took 2 s | It has every core, unless a host or a plant has its address |
| `Host.KeysRotate…` | It took a controller's second thread for the one that saves, and the libraries' keeper now comes first | By reading, after it failed | The saving thread has a name |
| The judge's `locks_are_listed` | It ignored `locks_unknown` | The record of seed 160831 | A row may lack a lock only if it says so and its unit is held |
| The judge's `majority_behind_each` | It guessed that a kill takes under 25 cycles, but the harness first reads all of `/proc` | By reading | It takes the time at which the host was seen dead |
| `AnAbusedLane.*`, `DrillOperators.*`, `APlantsRestart.NeedsNobody…` | Two sleeps in place of conditions, and a look at one instant | By reading | They wait for conditions |

**Not found again.** `console.locks` once waited in vain for "Refused: locked by erin". The page's Run can carry a revision
from before the unlock, and such a start was called a conflict until 1e6122eb. That fits, but we have no record of the failure.

**A wrong way to test.** At first our lanes overlapped. A site then shed its turbines beside `bugs.NOISE-3`, which overloads
three cores at real-time priority on purpose. CI's lanes share no core.

**What remains.** Many tests give one order and expect it to be saved, or pause a unit and expect it to ride through. A stall of the
whole machine for about 0.4 s fails them, because the product then rightly lets the order expire, or latches the stop.
One order did expire so, in `AFaultyLaw`, in some 1,400 runs of tests. The two tests beside it took 3 and 9 s longer than usual,
and an order waits for its audit entry's sync. In the next 22 minutes, with gigabytes of builds unwritten, four syncs took 0.34
to 0.48 s. That is the likely cause, but not proven. The builds' files are now synced before the real-time step.

## Two more, in format 14

| Test | Cause | How we know | Change |
|---|---|---|---|
| `PromisesHoldThroughReconfiguration`, in `majority_behind_each` | It killed a host just after its evacuation, and did not tell the judge, as it does of every other kill of a machine | All of that host's records ended at cycle 499, though its replicas voted until 501. `tidal check` found P1 held | The judge takes the second before that kill as possibly unwritten, but only for pairs that include a replica from that host. It excuses no missed cycle |
| `RealTurbinesAreDrivenThroughTheirPlcs` | It sent its one restart as soon as `untested` showed, which can be before the unit decides cycles | Without its pause between polls, that restart was refused with `no_majority` in eight runs of eight | It first waits for a whole unit |

## The networks' test on a fresh machine

`system.EitherOfTwoRealNetworksMayFail` failed once in CI on a fresh virtual machine, and its output was not kept. **We do not know which of
the causes below it was.** It passed 15 runs of 15 on a quiet machine, and 6 of 6 with everything paused now and then for up to 0.3 s.
We then paused some of its processes, froze its disk and took its cores, and it failed in these ways.

| Failure | Cause | How we know | Change |
|---|---|---|---|
| The alarm blamed a few machines for a whole network | **The product.** A link counts as silent half a second after its first missed frame, and the alarm waited just as long before it fixed its note. After a stall, busy links show the loss at once. A gateway's links, which had yet to miss a report, need 0.6 s more | A pause of 0.4 to 1.2 s within 0.1 s of the loss gave the wrong note 10 times in 25, and later pauses never in 17 | The alarm waits a second. The same pauses gave the right note 21 times in 21. It comes after 1.1 to 1.6 s, and two are promised |
| `frequent_stops` sounded | The test allowed that alarm only after 0.1 s of steal on one core. But three stalls of 40 ms on different cores rightly raise it, and not every stall counts as steal | Pausing a third of the processes for 10 to 100 ms every 3 s failed 3 runs of 3 | It also asks sleepers above every node's priority. Pauses of the hosts alone, which the sleepers do not share, still fail it |
| Turbines latched their stops | P6 demands that once a unit has had no majority for half a second | Stalls of up to 0.39 s, longer than any that we had injected, failed all six runs that were under way, two of them of the last release | It is an expected failure of [NOISE-3](bugs/noise-3.md), as in the drills, but only if the sleepers saw stalls in all but 50 ms of each latched stop's ride-through. We first asked for half, which a second reader found looser than P4's rule. A pause of two hosts alone still fails it |
| An order expired | Every write to the disk was blocked for 1.5 s at a time | Blocking it for 0.4 or 0.7 s did no harm | None |

Such stalls also come unasked. In one later run, with nothing injected, the sleepers saw 23 of up to 0.23 s, and `low_headroom` sounded.

**Wrong guesses.** We suspected the test's single looks at the status and the metrics, and a slow `ip` that takes the links down one by one.
All 2,400 looks of each kind were right, and `ip` took at most 23 ms.

**Tests changed.** Three tests in `tests/gateway/network_health_test.cpp` run for 1.1 s in place of one, for the alarm's new delay.

**`ASiteKeepsEverything`** passed 32 runs, quiet, with pauses and with a freezing disk. It failed only once each process was paused a third of the
time, for up to 0.15 s. Its orders were then rightly refused as `expired` or `no_majority`, which fits the one earlier failure, though
we have no record of that answer. Such an order never applies, so the test gives it again, at most twice. In return a locked turbine must
now be refused as `locked`, where any failure used to pass. Pauses that latch a stop still fail the test.

A failed `make test` now ends with a few lines from each failed test (`scripts/list-failed`), so that the next such failure can be read.

**`GatewaysHandOverWhatTheyWitnessed`** failed 2 runs of 14: a gateway refused to give up its disk. By the files' times, the power had been cut while a unit was saving, 0.2 s after a new
gateway had started, so that only one gateway knew of that save. The refusal is then right. That is inferred, and was not traced. The trial now waits a second before the cut, and held in 12 runs of 12.

## Two of the console's suites, and a library that was not slow enough

`console.operating` and `console.maintenance` once failed together in CI, and then passed 15 runs each under load. The first failed 16 cases of 17 in the wait for a healthy array. Pausing
the controllers for 0.7 s leaves the array in that state, since a latched turbine counts as not commanded. A disk that was frozen for 7 s does not. So a stall of the machine is the likely cause, and **it is not proven**.
The fixture now prints the array's state when that wait fails, and restarts a turbine that has lost control between cases. A stall in the middle of a case can still fail it.

`SharedHost.InRealTimeLetsASlowTurbine…` failed in a fifth of its runs. Its library's call took under a millisecond, and a host that has met no slow call looks only once in each, so the call often
ended unseen. The call is now nine times as long, and the test demands the same. It then passed 96 runs of 96.

Once a lone unit's budget was raised to five entries a cycle, `CarriesGroupsOfOneWhileAHostCatchesUp` passed without any budget. It fails, with the budget, if the calm traffic is 28% of the link's
rate in place of 23%. So PRESS-2 is fixed only narrowly for groups of one. A new test holds the budget itself, by a peak of 6,236 bytes a turbine-cycle against 7,943.
