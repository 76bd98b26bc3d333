# PROOF-1: A copied record lets a turbine run that has failed its proof test

**State:** fixed

**Found by:** an independent test of the proof test, against a mock PLC.

**Showed:** A turbine passed, and its record was copied beside its map, as the manual said. It then failed a test because one speed was a copy of the other. After its plant's disk was emptied, a restart ran it at 79 kW on one sensor.
One turbine's record also passed for any other with the same map.

**Cause:** A test cancels only the record on the plant's disk, and without that the copy was believed. The record named no turbine.

**Fix:** Only the plant's own disk has a record, and its hash includes the turbine's number. An old disk was [PROOF-2](proof-2.md).

**Test:** The step `a_record_holds_for_its_map_and_only_on_the_plants_disk` of `tests/system/real_turbine_test.py`, and `AProofRecord.HoldsOnlyForItsOwnTurbineDeviceAndRegisters`.

**Cost:** When a plant loses its disk, each of its turbines needs the proof test again.
