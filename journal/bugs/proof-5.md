# PROOF-5: `tidal check` takes a proof test for blades that do not feather

**State:** fixed

**Found by:** the first test that checked the records of a site from its commissioning on.

**Showed:** "P6 BROKEN x13", with "not feathering: in a second its pitch went from 90000 to 68630 mdeg", on a sound turbine.

**Cause:** A proof test turns the rotor while a stop is latched, and no record said so.

**Fix:** Each sample's record says whether a test is turning the rotor. Only those cycles are excused, and none under a lock.

**Test:** The step `both_judges_accept_it_and_no_stricter_policy` of `tests/system/automatic_restart_test.py`.

**Cost:** none
