# The tests that changed with format 14

A fault test may not be eased to make it pass. One that was wrong must be replaced by one as strict, and one that goes with its mechanism must leave a test of its behaviour.
This is a second reading of each test, judge, planted bug and promise that was changed or deleted since 2826b930. The reading is a language model's, which wrote none of the changes.

It read the differences, and compiled nothing. So it did not plant the bugs again, and it read new tests only where they replace old ones. No file in `scenarios/` changed, and no existing test got another seed.

Two changes were needlessly weaker and are mended, and a third is marked below. Each verdict of **weaker** below says whether the design requires it. We found none that hides a wrong answer.

While we ran the mended tests on a saturated machine, `ASiteKeepsEverything` failed once in six runs of format 12: the order to run after the last unlock did not get 200.
The test kept no answer, so the cause is unknown. It now prints each one. Five runs from before the mend passed.

## The checker and the simulator

| Change | Verdict |
|---|---|
| blades.cpp lets blades go on into the flow after a stop, by 0.33° in 7 cycles with the default drive | **Weaker.** A lagging drive requires it. But it also excuses blades that were at rest, and no test shows that a larger move is still refused. |
| blades.cpp takes a pitch that stands within 0.01° of feather for feathered | **Weaker** by ten counts, as the drive requires. |
| P6 passes over a survivor that stepped only after the watchdog's stop | **Weaker.** Shedding requires it, but it also applies on idle cores ([LISTED-62](bugs/listed-62.md)). The five cycles until the stop are judged as before. |
| A plant's outage lasts up to 5 s longer, and an `unproven` stop is excused, while a gateway is silent | **Weaker,** by [design](silence-is-no-vouch.md), and only after the plant has lost its memory. Any kind of fault of a gateway counts as silence, and the checker's own tests have no case for it (LISTED-62). |
| service.cpp no longer excuses a speed's stop until the brake is on | Stricter. |
| The replay bounds the limits by the ratings, and always applies the delay | As strict. It follows the unit's new step. |
| The replay leaves out records from before format 14 | **Weaker,** with the old laws. The report says so, and the exit status is 3. |
| A percentile of nothing is null | As strict. interface_test.py allows it only with no rejoin or no saved order, but always for a curtailment. |
| The simulated engineers leave out a gateway that says it has forgotten its objection | **Weaker** in the simulator, whose oracle then excuses that gateway on the product's word. The random histories make up for it: only a gateway that has lost its disk may say so. |
| The campaign upgrades only from format 14 | Went with the older formats. Each of its upgrades still crosses a format. |

## The outside judge and the harness

| Change | Verdict |
|---|---|
| An `unproven` stop may also come 5 s after a plant's first command | Was **needlessly weaker:** after one restart, it allowed every cycle of every later run's wait. **Mended,** and `AnUnprovenStop` in judge_test.py holds it. |
| `Site.launch` initializes a data folder that has no marker | Was **needlessly weaker** in the tests of migration, which thus never started a site on its old folders as the changelog tells users to. **Mended:** they use `Site.boot`. |
| A keyed order with an unknown answer may add one revision that changes nothing, at the lowest turbine | **Weaker,** by [design](plain-orders.md). An order that applied twice can pass for that claim at this one turbine. The others are judged as before. |
| The loads and the console's tests send each plain order on a new connection | **Weaker.** No plain order now meets random faults on a kept connection. One trial and `LastingConnections` hold that path, without load. |
| The load demands that a new password ends tokens too | Stricter. |
| promises_with.py passes the proof test first, and drops the pitches of that time | As strict for the run itself. |
| `credentials_expire` ends a session by a copied entry, and gives a token a second to end | Went with sessions that followed the wall clock. `Lifetimes` holds the twelve hours in virtual time. |
| `disks_that_are_mounted_late_keep_what_they_have` | Went with its exit. Its two successors demand more. |
| real_turbine_test.py begins with `untested` turbines | Stricter. |

## Turbines and laws

| Change | Verdict |
|---|---|
| `Law.KeepsToItsRateLimits` allows 0.5° around a ramp, where it allowed 0.101° a step | **Weaker,** by [design](pitch-loop.md). A reversal moves the demand by twice its lead, so the bound is no wider than it must be. A law that keeps up a higher rate still fails, and the blades are held to 0.1°. |
| The new hashes of `Determinism` and `Golden` | As strict. The law and the format changed. |
| Slow and coarse devices are now the worst that the contract allows | **Weaker,** by [design](two-speeds.md). Slower ones are refused, and two tests hold that. |
| A frozen speed need not be found while it is right | **Weaker,** by design. It must now be found within 200 ms of being wrong, where a minute was allowed. |
| The disabled test that a demand passes a hung read is deleted | **Weaker.** Its successor demands only that the stop names the driver. The demand still waits, though [DEVICE-12](bugs/device-12.md) is called fixed. |
| No added torque, where 2 s or 1 kJ were allowed; seven more cases of the speed enabled | Stricter. |
| The tests of the restraint, of `APowerThatReadsAFifthHigh`, of `FindsAFrozenSpeed` and of `AStuckSpeed` | Went with the reckoned speed. Their successors demand the stop as soon or sooner. |
| Stops say that the speeds disagree; a broken wire may give either of two reasons | As strict about the stop and its time. |
| `TripsOnOverspeedThoughItsSpeedSensorIsStuck` | As strict. The stop must now come below the rated speed. |
| A stuck pitch must move at its rate before its alarm ends; `check` refuses reads of 37 ms | The product is stricter, and the tests follow it. |
| A driver with no safe values is refused everywhere | Stricter. |
| The recorder's tests list the lead-in too | As strict. |
| `HasNoRoomForARestartWhileItCouldLoseAnUnheardStop` allows any further cycles | **Needlessly weaker.** It should allow only whole seconds. It still demands every cycle around each stop. |
| The three tests of `ShownLocks` | Went with hidden locks. A lock's confirmation still needs a taken write. |
| The tests of `ALongRun`, and of a library's reset under load | Went with that reset. The disabled demand for no reset at all is given up, and the changelog says so. |
| The test that time keeps to 2 ms for thirty days | Went with format 12. Now time must only never stand still, as in format 13. |
| The library that swings between extremes is restarted at once after a shutdown | As strict about the limit, with the same seed. |
| A library may look for `./`, and one that always feathers is refused for another reason | As strict. More ways are refused. |
| Turbines that lose a third of their power now declare it | **Weaker** than the disabled test, which asked for what no reading can tell. X2 now has that condition. |

## Units and formats

| Change | Verdict |
|---|---|
| `NeedsNoGatewayAfterAnOrderlyRestartOfItsTurbine` | It demanded the bug. Its successors keep the 350 ms. |
| `ObeysNothingWhileOnlyAFollowerHearsOfALostTrip` | Stricter. |
| The disabled test of a trip that nobody saw is deleted | **Weaker.** It became an assumption of P6 about the device, which no test can hold. |
| `AUnitInTheOlderFormat`, `ATargetBuild` and `FromOldDisksGetsItsFormatBack` use later formats | As strict. |
| The halves of tests that began in format 12, and the conversion of an old gateway's push | Went with that format. |
| `CanBeForcedFromTheNewestDiskThoughThatCannotSave` has other times | As strict. The old times needed format 12, and it now tries 60 and demands that some need the force. |
| `ThatIsTheSameInTwoReplicasBeforeTheirStepsMakesNoPair` has a law that ignores its sensors | As strict about the flipped bit. The test was wrong, since a missed cycle changes the sensors. |
| The roll from the last release, and `StartsUnderTheLastRelease` | Went with the roll. The planned stop is tested from the real release under load. |
| deploy/check-upgrade demands that the plant stops first | Stricter. |
| The fixtures' history is asked for a second longer, and a restart must end a shelving | As strict. Every old value is still demanded. |
| `InTheFirstFormatLoseNoWitnessedOrderThroughALinkOfDescent` is deleted | **Weaker.** No history now has both links of descent and unmarked joins, which a site that comes from format 12 can have. |
| `ForLimitsThatAnEarlierRunSavedUnderOtherRatings` doubles the rating | As strict. A trial has the halved one. |

## Gateways

| Change | Verdict |
|---|---|
| The tests of alarms write named events; shelving covers no later stop; three disabled cases are enabled | As strict or stricter. One late alarm may take a review of 100 ms to end. |
| The tests of the history and the trail give the unit's count and revision; the console awaits the stop before it exports | As strict. MOOR-2's test no longer accepts null. |
| The tests of energy name runs, and exchange whole logs | As strict, with the same bounds. Three wait 100 ms for the next reading. |
| In two tests of a loss that only one gateway could charge, the other starts 30 s later | **Weaker,** by [design](energy-by-identity.md). The longer watcher now decides, so a cause that only the other knew is not kept. No energy depends on it. |
| The random test of energy allows all that was ever made as its upper bound | Wide, but the test is new and replaces no tighter one. It demands the exact sum without old disks and wrong clocks, and the exact observed energy always. With either fault, a small double count in a gap could pass. |
| `DetailGoesOnce` allows rows of gaps | As strict, since those are not stored. |
| The tests of leaving beside a gateway that does not sweep, or whose clock is behind | Went with their mechanisms. The successors demand that nothing is lost. |
| The two tests in which a witness kept its disk | Went with that rule. The only witness must still keep it. |
| MENDED-13's case demanded that the later password works | **Weaker** there, since no rule can know which is later. It is stricter where it matters: the earlier one and its tokens must fail. |
| The tests of wrong clocks give a token's date, and not its days | Easier for these tests. `RandomClocks` and `Lifetimes` hold `days`, and five disabled cases are enabled. |
| `StartsTurbinesWithOneOtherThatHasRestarted` now needs `trust` | It demanded the bug. The changelog has the step. |
| The tests of keys answer the arbiter first | As strict. |
| `CountsFromWhenAPlainOrderWasSent` checks what the unit is sent | As strict together with the trial that demands the outcome. |
| `AWitness.ThatLosesItsDiskWithdrawsNoObjection` and `IsFailingWhileItsWitnessHangs` | Stricter, and as strict. |

## Planted bugs

bugs.toml keeps its 105. Of the 467 in mended.toml, nine are gone and six name another test. Over 30 are new. The other edits only follow the code.

| Gone, or pointed elsewhere | Verdict |
|---|---|
| `older-format-ignores-the-resumption`, `the-way-back-from-a-spike-is-a-jump`, `gap-sent-only-with-its-last-period`, `recharged-loss-counts-twice` | Each has a successor for the same behaviour. |
| `speed-alarm-ends-before-the-brake`, `an-order-is-stored-with-no-rate` | Went with their mechanisms and their tests. |
| `meter-at-zero-taken-for-none`, `outvoted-clock-revives-a-session`, `restart-ends-a-dispute` | Went with their mechanisms. Their tests stay, but no planted bug shows that they can still fail. |
| `current-leaves-out-the-energy` | **Weaker.** It is caught by a test with a broken file, and no longer by `OutlivesDisksThatAreReplacedInTurnAsSoonAsEachIsCurrent`. |
| `restored-alarm-stays-open` | The same edit. A test of the restore alone catches it, and no longer the one with four gateways, whose demands are unchanged. |
| `repeated-cycles-fill-a-gap`, `old-meter-counts-again`, `a-date-ahead-is-believed`, `another-confirmation-hides-a-lost-latch` | The same faults in the new code, caught by other tests. |

## Promises

| New exception or assumption | Verdict |
|---|---|
| P6 and P15: the device latches its own faults, and a proof from a disk needs every gateway | Designed, and in the changelog. |
| P8: blades that were turning into the flow first reverse | The simulated drive now lags, as a real one always did. The checker allows a little more than this says. |
| R1, R4, D1, O15, C2, G2, G6 and X2 | Designed, and in the changelog. [The list of weaker promises](../tests/system/PROMISES.md#weaker-than-in-an-earlier-release) lacked all but G6, and now has them. |
| X1 in waves far worse than the last, and R3's frozen speed | Designed, but the changelog did not name them at this reading. |
| One bit flipped in two copies of a library's constants | It narrows a bug that was open. P13 now names it. |
| LISTED-7, -13, -15, -19 and -66, and STORED-10, in docs/promises.md | No new weakness. These open bugs are now stated where they apply. |

## Changed after that reading

| Test | Change |
|---|---|
| `SharedCores.BlameNoSurvivorThatWasShed` | It tested a rule of the checker, but needed a cold start that fails for some seeds in every build, and its seed became one of those. The scenario is now the case of [SEED-8](bugs/seed-8.md). `P6WithTwoDead.ExcusesASurvivorOnlyIfItSteppedAfterTheWatchdogsStop` holds the rule, from both sides. `SharedCores.StopEveryTurbineWithinFiveCyclesOfLosingTwoHosts` keeps its other demands, at the same load but with seed 2, since seed 1 fails before its faults begin. |
| `interface_test.py` | The times of setpoints may be null only in a scenario whose operators send none. A site-wide order is counted as saved, but has a figure of its own. |
| The judge's claim of a key | It looked for the lowest turbine among its own share of the turbines, and failed where the answer named another. |
| `HasNoRoomForARestartWhile…`, the reversal in `blades.cpp`, and links of descent with unmarked joins | Each was made stricter, as the reading asked. |
| `AWitness.ObjectsToALostLatchThoughItFirstHearsTheUnitAfterTheConfirmation` | It had lost its two cases in a format that marks no joins, and so missed `latch-is-lost-while-its-gateway-is-away`. A migrated ancestry may still have such joins. Both cases are back, with the marks cleared. |
| `AColdStart.FromEmptyDisksThatNobodyConfirmsCountsAsNoRaise` | The newest format is now the first, which never counts as a raise, so it missed `empty-disks-raise-the-format`. The empty disks now begin in the next build's format. Its assertions are unchanged. |
| The planted bug `dispute-stays-with-a-follower` | After a restart from a disk the leader now waits for the silent gateway anyway, so `ObeysNothingWhileOnlyAFollowerHearsOfALostTrip` passed with the bug. After a crash it does not wait, and the line still matters. That test stays, and the new `ObeysNothingAfterACrashWhileOnlyAFollowerHearsOfALostTrip` catches the bug. |
| The planted bug `heard-as-soon-as-a-cut-ends` | `OneMayGetAReplicaThatVotesAgainButIsNotYetHeard` caught it only in format 12, whose step did not defer the move of a replica that had just returned. That test and the seeds stay. The two scripted tests of `P7AfterACut` now hold the checker's allowance to the cycle, from both sides. |
