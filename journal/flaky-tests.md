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
