# Tests and judges that changed with the fixes

A second reading of 50bf5389 to f6d8bf91, by someone who wrote none of it. It rests on the code and the bugs' files. Only the first row's scenario was run again.

| Changed | Was the old one shown wrong? | Is the new one as strict? |
|---|---|---|
| `OnePercentLossOnEveryLink…` ([LISTED-64](bugs/listed-64.md)) | In part. It fails on 10 of 24 other seeds, but its limit still holds on its own | **No**, at horizon 0. Yes at horizon 3 |
| P5: the time to notice a wrong clock | No. It is argued from P6, with no run or test | **No**, in a drill. Yes in the simulator |
| P6: a command while two replicas are down ([LISTED-55](bugs/listed-55.md)) | Yes: a signal that was held up gave 15 false breaches | Yes in the simulator, and while signals take under a cycle. **Otherwise a little weaker** |
| P7: reintegrated before a save ([TRACED-2](bugs/traced-2.md)) | Yes, by a seed | Yes. It leaves out only decisions of a host whose disk was not the failing one |
| P7: the end of a rejoin | By the same seed | Stricter: a rejoin ends no sooner, so more misses count against it |
| The restart proof ([TRACED-1](bugs/traced-1.md)) | Yes, by a seed | Yes. `next_start` follows `ActiveFaults::combine`, so a disk that it no longer calls emptied never was |
| A fault's length ([LISTED-56](bugs/listed-56.md)) | Yes: slow signals left 4 of 8 turbines unstopped | Yes. No node's fault is shorter, and no limit has changed. The simulator's faults are the same |
| `old_disks_test.py latched` ([LISTED-57](bugs/listed-57.md)) | Yes: it passed though its pause latched nothing | Stricter. But it repeats its setup after a latch with no evidence of a stall, so a rare needless latch still passes |
| The audit's wait for recovery ([LISTED-48](bugs/listed-48.md)) | By its code. The failed runs' records are gone | Stricter: 8 s is still a finding, and no recovery is an error |
| The rehearsal's lost limits ([LISTED-49](bugs/listed-49.md)) | Yes, with a stand-in | Yes: `unread` fails it too |
| `rehearse.py` | It ignored stops and ledgers | Stricter, but that a missing old build is now a skip. From 5% of steal, any stop is "not judged" |
| The cases of STRESS-3 and STRESS-4 | They were deleted as fixed | Their unit tests cover the conversion of stamps, and not its use in the sockets |

The changes to the tests of P4 and of the scenario runner keep every expectation.

## What would make them as strict

- **One percent of loss.** The old test allowed no miss in 40,000 cycles. The new one allows two for each turbine: up to 1,000 per million, against the scenario's 15.
  With seed 35 and the test's size, `tidal sim` still misses none. So keep `missed_expectations` empty on that seed, beside the new rule.
  If that is too much a matter of luck, demand 15 per million of 20 fixed seeds together, which is the scenario's 400 turbines.
- **P5.** A node now has all the time that the drill took to set every target's clock, with no bound. Count from `clock.fault->at` again until a false breach is shown.
  Or mark each node when its own clock has been set, and test that the very next cycle breaks P5.
- **P6.** All nodes of one fault share two marks. So a unit that was paused first is not judged until the last has been, nor one that is woken last once the first is.
  Mark each node after its own signal, and before its own undoing. Meanwhile its commands must still be backed by a majority's records.

The first two were then done: the scenario's own limit is demanded again, and P5 is as it was. P6's marks are still shared, which is part of [LISTED-62](bugs/listed-62.md).

## The other fixes

Each group of fixes had a tester who wrote none of it, and who also read its changed tests. They found these weaker:

| Test | Since then |
|---|---|
| Four tests of energy ran only beside a gateway that answers no sweep | They run both ways. |
| The real-time test of energy no longer checked a gateway's own gap | It does again. |
| Five tests of waiting orders had been overwritten, and a planted bug swapped | All are back. |
| `OutranksNoEntryFromAfterItWasTaken…` covers only restores that left a record | The rest is [MENDED-13](bugs/mended-13.md). |
| Two new tests of wall clocks are now expected to fail | They show [DURABLE-1](bugs/durable-1.md). |
| Two new tests of deadlines were reversed | They had demanded [DEADLINE-6](bugs/deadline-6.md) and [DEADLINE-7](bugs/deadline-7.md). |
| Two new tests of a gateway that is cut off let more through | That is the fix of [MENDED-5](bugs/mended-5.md) and [MENDED-6](bugs/mended-6.md). |

`PromisesHoldUnderLoadAndFaults` failed twice at a load average over 100, as an emptied gateway took over 8 s to catch up. It passed on the quiet machine.
Why it was slow was not traced; see [LISTED-34](bugs/listed-34.md).

## The fixes that came with format 13

A second reader, who wrote none of it, read aaaad633 to cea04927, and 7e220623. No test was run.

| Changed | Is the new one as strict? |
|---|---|
| `judge/setpoints.py` | **No.** Any stop with limits whose outcome is unknown may now have applied without them, even with no hold or repeat. Allow that only after a hold, a reissue or an attempt with no answer |
| `judge/history.py` | **Nearly.** A stop may be saved alone only after a repeat, or at a turbine that was seen held. But that hold may be at any time, no limit need be higher, and `limits_match_answers` ignores the limit that was left out |
| `device_rig.hpp` | Yes for the old tests. **No** for the new `IsNotStoppedAndHardlyRestrained…`. It failed, with 3.09 s against 2, and `overruled_for` then stopped counting while a sound sensor lags. The first count is now the expected failure of [RESTRAINT-1](bugs/restraint-1.md) |
| `check/replay.cpp` | Yes. It puts off a switch by format 13's rule |
| The simulator's runner and generator, `format_test.cpp` | Yes. Each seed keeps its faults, and 70% of upgrades now go from format 12 to 13 |
| `witness_histories_test.cpp` | Yes, now in format 13. A wider excuse for [HOLD-4](bugs/hold-4.md) was taken back |
| `sick_replicas_test.cpp`, `confirmations_test.cpp` | Yes. The old demands hold in format 12, and new tests cover 13 |
| `waiting_orders_test.cpp` | Yes for the tests that passed. The case of [FRAMES-1](bugs/frames-1.md) now allows 50 cycles, not 30, as [RAISE-4](bugs/raise-4.md) needs |
| `ledger_test.cpp`, `shift_test.cpp` | Reversed, rightly. They had demanded [LISTED-10](bugs/listed-10.md) and [CONNECT-10](bugs/connect-10.md) |
| `api_test.cpp`, `monitoring_routes_test.cpp` | Yes. They wait up to 100 ms more for an entry or a report. Drains of unused hosts are now tested, and kept, only in format 13 |
| `noted_drains_test.cpp`, `hang_alert_test.cpp`, `address_layout_test.cpp` | Deleted with the code that they tested |
| `sensor_monitor_test.cpp` | Yes. Its mended speed now has a power that fits |
| `async_site.py`, `surroundings_test.py`, `real_turbine_test.py`, `lock_confirmation_test.cpp`, `bad_readings_test.cpp`, `shut_out_test.cpp`, `kernel_faults_test.cpp`, `call_deadline_test.cpp`, `cold_start_test.cpp`, `driver_thread_test.cpp`, `check-laws`, `open_bugs/run` | Stricter |
| Other fixtures and mocks, the trials, `check-upgrade`, `formats.txt` | Yes. No digest of format 12 has changed |
| The mutants in `bugs.toml`, `cycle.toml` and `mended.toml` | Yes. None is gone, and every quote matches the source once. Nine now plant a narrower bug |

Two tests of a library's reset after nine hours had come to prove nothing about format 13. The fix that caused that was undone ([LISTED-17](bugs/listed-17.md)).

Seventeen bugs that were called fixed had a remainder, or no run to show the fix, and are open again. [RETEST-13](bugs/retest-13.md) stays closed, though only a copy of its case
with a longer `stale_after_ms` was seen to pass. `check` refuses the first map. Fifteen cases were deleted though their bugs are still open. They showed the parts that were mended, and most of those remainders have no case.

**`PROMISES.md`.** D4, D7 and R5 are stricter, and C3's exception is smaller. P17 gains a condition. The four rows that were first listed as designed for safety were so designed, and are in the changelog.
So are the three that this release adds. But a stop need not lose a *lower* limit to be safe, and that is a narrowing. The list of contradictions is gone from the page, and [LISTED-68](bugs/listed-68.md) stays open for it.

## The fixes after 8b8857f3

A second reader, who wrote none of it, read every change to an existing test since 8b8857f3, and the bugs' files. Nothing was built or run.

| Changed | Was the old one shown wrong? | Is the new one as strict? |
|---|---|---|
| `check/lateness.cpp`, `starvation.hpp` | Yes: 5% of steal excused any breach of service | Stricter: the new excuse is a part of the old. It still covers most cycles of such a run ([LISTED-58](bugs/listed-58.md)) |
| An order's delay at horizon 3 ([LISTED-12](bugs/listed-12.md)) | No. It is the cost of that fix | **No**: 60 ms, not 30. A new test demands that exactly the horizon is added. Horizon 0 is unchanged |
| One percent of loss ([LISTED-64](bugs/listed-64.md)) | Yes. At 20 turbines its rate allowed no miss, which 36 of 100 seeds failed. Its own seed did once a start stopped sending copies | Yes as a rate: the same limit and seed, on all 400 turbines, as proposed above. But 15 per million is about the mean, so that too passes by its draws |
| `Packing.RoutineFrames…` | Yes: its mutant had come to survive | Stricter: 2.75 datagrams, not 3.5 |
| `check/replay.cpp` | By LISTED-12's fix | Yes. It demands the exact cycle |
| P5: two clocks after a leap ([LEAP-1](bugs/leap-1.md)) | Yes, by a seed | Yes. The excuse lasts the two cycles that the other clock had already |
| P6: a stop that gets a new name ([SURVIVOR-4](bugs/survivor-4.md)) | By that fix, and four seeds | Nearly. The stop must stay latched, with its cause, and is judged under its first name. It has since come to demand that a restart was waiting |
| `judge/` | Yes: it was too lenient | Stricter, but that a cold start now counts as a hold even if no reading shows one. An audit that judges too few races is a skip, and no pass |
| `device_rig.hpp` | It lacked unlike rotors and meters | Now. Its counts saw only added load, and restraint had moved to pitch, so they missed [BLADE-1](bugs/blade-1.md) to 3. A sound turbine's power is now demanded too |
| `FilesDriver.IsEndedIfADemandExpiresInsideIt` | Yes: it trusted the driver | Yes. It first allowed 500 ms, and has the 50 of the expected failure again |
| `ReplayedFrames` ([LISTED-23](bugs/listed-23.md)) | It asked more of the filter than the bug needs | **No**: eight replays a cycle pass the filter, not five in all. It adds that no live frame is lost |
| The mutant `cold-start-ignores-the-resumption` | A newer guard hid it | **No.** It now needs two edits. The first has since been planted alone |
| `gateway_test.cpp`, `confirmations_test.cpp`, `reconfigurer_test.cpp`, `wording.test.ts` | Yes. They had demanded LISTED-15, LISTED-2, KEEL-6 and CONSOLE-5 | Yes |
| Other fixtures, mocks, trials and mutants, and `formats.txt` | They follow the fixes | Yes. No seed or digest of format 12 has changed, and no mutant may survive |

**Closed too soon.** [LISTED-10](bugs/listed-10.md), [LISTED-22](bugs/listed-22.md), [DEVICE-12](bugs/device-12.md), [KEEL-5](bugs/keel-5.md) and [BLADE-2](bugs/blade-2.md) had a remainder.
[SCALE-1](bugs/scale-1.md) and [LISTED-51](bugs/listed-51.md) had no audit of their size. All seven were opened again. [LISTED-4](bugs/listed-4.md) and [OFFICE-2](bugs/office-2.md)
stayed closed, with their bounds as exceptions to R3 and X2. What is left of [WARDEN-4](bugs/warden-4.md) is in [LISTED-16](bugs/listed-16.md), and of LISTED-4 in [BLADE-5](bugs/blade-5.md).

| The bug's file argues | Accepted | Not accepted, as a fix is left to try |
|---|---|---|
| No fix is possible within the other promises | WITNESS-2, TRACED-4, DURABLE-4, DISKS-8, FIELD-12, MENDED-13, STORED-10, RESTRAINT-1, NOISE-3, and LISTED-7, 13, 17, 19, 21, 35, 43 and 46 | HOLD-4, CUTS-2, LATCH-4, DURABLE-1, LISTED-24, LISTED-45. In part READINGS-6, UNIT-1 and LISTED-8 |
| It breaks no promise, and needs a new capability | SCALE-4, and LISTED-3, 15, 25, 26, 42 and 66 | STORED-5, LISTED-16 |
| The report is wrong | LISTED-27 | |

The next section judges those that were tried since.

**[WEAKER-1](bugs/weaker-1.md)** stays open. These were designed for safety or for the brief: a new run from one replica's orders, the ride-through after two kills, and X2 and X10.
The rest of its seven rows were not. All are in the changelog.

## The fixes after 7b29549a

A second reader, who wrote none of it, read every change to an existing test up to 55f3e3f3, and the bugs' files. So it did for 5bb3c5e9, dab61e4f, 0e19a020 and b26db0fc, which follow that. Nothing was built or run.

| Changed | Was the old one shown wrong? | Is the new one as strict? |
|---|---|---|
| P4: replicas that die before a run is saved ([DRAWS-2](bugs/draws-2.md)) | Yes, by a seed: its three cycles were a guess | Yes. The turbine's records end the excuse, within the 2 s that any restart has |
| P4: a stop for the speed while the rotor slows ([DRAWS-3](bugs/draws-3.md)) | Yes, by a seed | Since dee3d75f. It first excused every rule of the speed. Now it excuses the two that last until the brake, and forged records test its bounds |
| The judges of starvation, votes, renamed stops and lost disks ([LISTED-58](bugs/listed-58.md), [62](bugs/listed-62.md), [63](bugs/listed-63.md)) | Yes: too lenient | Stricter: each excuse is a part of the old. The exit status 3 is taken only where 0 was |
| `AStalledTrail`, `AFailedSync` and `ledger_test.cpp` | Yes. They had demanded [LISTED-10](bugs/listed-10.md) and [LISTED-22](bugs/listed-22.md) | Stricter |
| `open_bugs_test.py` of 3bddfc9d | It was replaced by `tests/open_bugs` | Yes: both cases have the same sizes and limits. NOISE-3's runs only with `--alone` |
| The mutant `lower-limit-never-comes-into-force` | It had come to survive its simulated run | Yes. A test of the gateway catches the same edit |
| The mutant `settled-latch-stops-again` | A newer guard hid it | It removes two guards. The older has since been planted alone |
| The seed of [LISTED-27](bugs/listed-27.md)'s case, and the cases of BLADE-2 and DROP-1 | They had stopped showing their bugs | Yes. They are expected failures, with the same demands |
| The first test of [TALLY-5](bugs/tally-5.md) | Not shown. Its units now answer 160 ms later | It demands the same. Its file does not say that this form fails without the fix |
| Copies of the first cases of DEVICE-10, MOVES-12, MOVES-13 and WITNESS-8 | The fixes changed their setup | Yes |
| That of [DURABLE-6](bugs/durable-6.md) | The restore now exits with 1 | **No.** It takes any status, so a restore that did nothing would pass |
| Other fixtures, mocks and mutants, and `formats.txt` | They follow the fixes | Yes. No digest of format 12 has changed |

**Closed too soon.** [KEEL-5](bugs/keel-5.md), [QUAY-4](bugs/quay-4.md) and [TALLY-5](bugs/tally-5.md) had a remainder. The first two are open again, and the third is mended.
What [QUAY-1](bugs/quay-1.md) and [TALLY-3](bugs/tally-3.md) call a cost is a wrong answer. The first is now open under LISTED-16.

| The bug's file argues | Accepted | Not accepted, as a fix is left to try |
|---|---|---|
| No fix is possible within the other promises | UNIT-1, CUTS-2, LATCH-4, DURABLE-1, LISTED-24, OFFICE-2 and FEATHER-1. LOGBOOK-4 for format 12, READINGS-6 for a computed power, and LISTED-8 for two gateways | DEVICE-12 and RATIO-1, since a key or field that a fix needs is no new capability. LISTED-8 for three gateways or more, of which a majority could order the keys |

This reading missed that DRAWS-4 still failed its own seed, and that the fix of DURABLE-1 could end a sound token (DOCK-1). Runs found both.

**Promises.** The manual gained limits for OFFICE-2, RATIO-1, DEVICE-12, READINGS-6, KEEL-5, UNIT-1, LISTED-15 and TOLL-1. None of those is a fix.
That a speed which fell suddenly stays bad until the rotor is braked was designed for safety.

**Found by the full CI, after that reading.**

| Test | Why it changed |
|---|---|
| `Records.OnAFullDiskAreReportedLostWhileEveryTurbineRunsOn` | It demanded `saved` with no audit entry on any disk, which is [LISTED-10](bugs/listed-10.md). It now demands that both orders apply as `unwitnessed`, and that a higher limit is neither |
| `Spares.OneMayGetAReplicaThatVotesAgainButIsNotYetHeard` | After [DRAWS-1](bugs/draws-1.md)'s fix its planted bug survived. It now plays the same runs in the previous format too |
| The mutant `order-is-saved-though-every-disk-is-full` | LISTED-10's fix hid it on a full disk. The same edit has a new name, and a test in which only the witness's disk hangs |
| The hash in `Determinism.AnHourOfAbuse…` | [SPAR-2](bugs/spar-2.md) changed the law in format 13 |
| TALLY-3's expected failure | As first written it passed. With the leap after the two orders it fails, as it should |

A second reader found each of these as strict, or stricter.
