# PROOF-2: A plant's old disk lets a turbine run that has failed its proof test

**State:** open, tried

**Found by:** an independent test of the proof test, against a mock PLC.

**Showed:** A turbine passed, and later failed a test because one speed was a copy of the other. Its plant then got a disk from between the two tests. The turbine stopped as `unproven`, and a restart ran it on one sensor.

**Cause:** Only the plant's disk says that a test was begun. The unit shows that the disk's proof of its last run is void, but so it is after any power cut without warning.

**Fix:** None yet. Before starting a plant on an old disk, delete the files `tested-N` in its data folder. An empty disk is safe ([PROOF-1](proof-1.md)).

To cancel the record at every `unproven` stop would send a person to each turbine's sensors after every such power cut. To tie the record to its file's inode would catch a restored backup, but not an image of the disk.

To try: give each test a random id, which the record holds and the samples show. The unit saves it on two disks before the test may turn the rotor, as it does a run's id, and a record with another id counts for nothing. That changes the frames and the replicas' stores.

**Test:** `tests/open_bugs/device/an_old_disk_forgets_a_failed_proof_test.py`.

**Cost:** none
