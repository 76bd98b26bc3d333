# Tests that changed for scale, libraries and real turbines

A test that is loosened to fit a change proves nothing about that change. So each expectation that changed after `64f22b2f` had a
second reader, who compared it with the old one in git. The question was: does a fault pass now that used to fail?

## Weaker, and accepted

| Change | What it now lets pass | Verdict |
|---|---|---|
| `WitnessOracle` excuses a gateway's copy that comes back after that gateway has vouched | A wrong vouch, if the gateway's disk is replaced before the unit is released. After a release the oracle still objects at once | The old rule was wrong: see [the seed](#seed-9100000645). The new one is a little wider than that of `spec/witness.cpp`, which excuses no gateway that had the copy before |
| `locks_are_listed` accepts a missing lock beside `locks_unknown` and `awaits_locks` | A held unit's row that omits a lock, even if its disks never went back | These are L1's words. The turbine must still stand still, and list the lock once it is released |
| The checker takes a sensor's stop as rightful within 3 s of an injected fault | A needless stop just after a fault that has ended. On a site's records, any stop that names a rule | The law no longer trips, so no replay can tell. The tests of the sensor monitor are now the only check of its rules |
| With declared signals, blades are compared over two cycles | A lock or stop that is obeyed two cycles late | A reading that is 20 ms old shows no more. Without signals the rule is as before |
| A real turbine's blades are judged over a second | Blades that stop at 85 degrees, and any turbine with a suspect pitch in each second | No earlier run has such records. Drills and simulations keep the strict rule |
| A lost host's records are excused until its measured death, not for 25 cycles | More cycles if the kill is slow, and fewer if it is quick | Those records really are lost |
| `TripsOnOverspeedThoughItsSpeedSensorIsStuck` has a PLC and a lighter rotor | Nothing, but the case is no longer the default turbine | That turbine now stops for the stuck sensor first |
| `real_turbine_test.py`, which is new, restarts stops that a stall can cause | A leader's death that stops a real turbine | P4 is held only for the simulated plant, which has the same shell |

## Seed 9100000645

A limit is saved at 4.6 s, and all disks are copied at 7.3 s. At 9.3 s all six are emptied at once, and the unit is released. At
11.1 s gateway 1 gets its copy back, and the oracle demanded the limit. That is the oracle's error. No disk had the limit when the unit
started, which is P3's stated assumption. Afterwards the gateway sees a later unit without the limit, just as it would if an operator had raised it.

## As strict, or stricter

| Changes | Why |
|---|---|
| Waits in `old_disks_test.py`, `AnAbusedLane`, `DrillOperators`, `APlantsRestart` and `SiteWithASpare`; the saving thread in `Host.KeysRotate` | A condition replaces a time or a guess. No assertion is gone |
| `SteadyOperators` restarts without a key | Its restarts were all refused, and now take effect |
| `FaultInAMove` under sanitizers, at every 11th instant | It did not run there at all |
| `package_test.py` compares the linker's id; `bug-index` demands links | The whole id replaces four bytes of it. Each open bug must still be in the README |
| `out_of_memory`, `fingerprint()`, and no more "not available yet" | The same cases, with the new names and features |
| `Lanes.*` expects batches of 25 | It is as exact. But the sizes are now checked on a fresh plan, and not after a stage |
| The pinned hash of an hour of abuse; `UnderAbuse`; `LibraryLaw.HoldsItsCommand` | `Protection.StopsSafelyOnADeadSensor` still demands the stop within 100 ms, unedited |
| `AMessage.AlwaysFitsAFrame` leaves measurements out | `ASampleLog.FitsEverySampleInAFrame` tries every length of note with all of them |
| New fields in the actuator's tests and the example turbine's | The values are the same |
| The witness's model and oracle excuse no order from a hold; refused parameters must switch the turbine off | Stricter |
| `WitnessesNeedWhatTheyAdded`, `AMark.Rises`, and the witness's planted bugs | Each follows the new rule, and must still be caught |
| `GivesTurbinesProofOnlyIfTheirPlantWasShutDown` | Stricter: the store that used to get proof must now get none |
| `runs.pml` needs `SEAT_TO_FORCE`, not `TURBINES_DISK` | Stricter: the model has lost an assumption |
| `trips-around-stalls.toml` injects `too_fast` | It is now the fault that makes the law trip |

A new test of `LibraryInService` repeats `tidal backup` and `tidal law remove` until no turbine is unheard.

## After a1811b58

A second reader compared each changed test, planted bug and checker rule with the old one, by reading. No scenario changed, and no failure became a skip.
One trial that held before now fails, and is listed as [HOLD-4](bugs/hold-4.md).

| Change | What it now lets pass | Verdict |
|---|---|---|
| Two tests and two trials of a stop with no working disk at any gateway ([HOLD-2](bugs/hold-2.md)) | They demand `unwitnessed`, where they demanded `saved` | The old ones demanded the bug. The time limits are the same, and the trials now also look for the stop |
| Three tests of `AnOrderFromBeforeTheCyclesWentBack` ([EXPORT-2](bugs/export-2.md)) | Writes of the lower share, and a vouch | The old ones demanded the bug. Writes are now judged from the first second, and `LiftsNoLimitThatItsLedgerLacks` has the old demands |
| Checker: a sensor's alarm outlasts a pause of the plant | A stop within 3 s of readings after the fault, however long the pause | Wider, and sound. Only unsampled cycles of an injected pause are left out |
| Checker: a plant's first decision does not count if two replicas are killed within three cycles | A later first command in that one case | Wider, and sound. The deadline for a unit that is ready still applies |
| O5 takes a start's last attempt that was written | A turbine that runs on a start which was written after the stop | The old rule was wrong. An order that was never written excuses nothing new |
| `AMessage.AlwaysFitsAFrame` | A report that is two black box entries too long | Sound. Such a report is split, and a static assertion bounds each part |
| Planted bugs of marks also switch off the rule of descent | A broken mark alone, wherever descent finds the same loss | Weaker, and accepted. Two rules now overlap, so those tests no longer guard the marks by themselves |
| Five more planted bugs also switch off a new guard | Likewise | Weaker in the same way |
| Checker: a confirmation only lowers a limit | A retaken limit that leaves a lower one in force | The old rule demanded the bug of seed 7712373. One exact value is still due, wherever the earlier limit is on record |
| The random audit's clients are threads | A start that undoes a stop, if the stop was sent before the start was stamped as written | **Weaker under overload, and not restored.** See below |
| The oracle's I2, the export oracle, stages with stations, real turbines' maps, fixtures, and the other audits' clients | Nothing | As strict, or stricter |

O5 and O6 cannot judge such a pair of orders. We counted them among all stops that were sent between a start and a second after its answer.
The first two rows are `--mix all --turbines 16 --hosts 4 --seconds 40 --seed 880001`, on four cores that other tests shared.

| Clients | Pairs that cannot be judged, in each run | Median time to write an order |
|---|---|---|
| asyncio | 2 of 1,423 | 0.3 ms |
| threads, which fell behind | 607 of 7,703, and 1,122 of 3,711 | 23 and 33 ms |
| threads, in two other audits where they kept up | 3 of 1,174, and 5 of 1,765 | 0.4 and 0.7 ms |

A second reader also found 96a31958 and f2cc89e5 as strict as before.
