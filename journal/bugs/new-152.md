# NEW-152: A removed lock is still listed while its turbine sends samples and hears no command

**State:** open, not reached

**Found by:** the promise check, with seed 50101 at 400 turbines, against L2.

**Showed:** The plant was cut off in one direction. An unlock was saved, and the lock stayed listed, as confirmed, until the cut ended.

**Cause:** The list has the turbine's own copy of its locks too, and only a command tells the turbine of an unlock. So the turbine does
still hold itself stopped. The lock does not return at the unit.

**Fix:** None. The list could leave out a copy that is older than the unit's.

**Test:** `tests/bugs/promises/repro/removed_lock_is_listed_while_its_turbine_hears_no_command.py`, as an expected failure.

**Cost:** None.
