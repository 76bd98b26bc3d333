# PROOF-2: A plant's old disk lets a turbine run that has failed its proof test

**State:** fixed

**Found by:** an independent test of the proof test, against a mock PLC.

**Showed:** A turbine passed, and later failed a test because one speed was a copy of the other. Its plant then got a disk from between the two tests. The turbine stopped as `unproven`, and a restart ran it on one sensor.

**Cause:** Only the plant's disk said that a test was begun. The unit shows that the disk's proof of its last run is void, but so it is after any power cut without warning.

**Fix:** Each test has a number, which the unit saves on two disks before the rotor may turn. A pass with a lower number than the unit's counts for nothing. [The entry](../proof-test.md#an-old-disk) has the options.

**Test:** `TheProofTest.ThatHasBegunVoidsEveryEarlierPassOnAnOldDisk`, `TheProofTest.TurnsNoRotorUntilTheUnitHasSavedThatItHasBegun`, and the step `an_old_disk_revives_no_pass_that_a_later_test_has_cancelled` of `tests/system/real_turbine_test.py`.

**Cost:** A proof test needs two replicas whose disks work.
