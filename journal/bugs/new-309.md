# NEW-309: A rising export ramp ends at once if its eight witnesses cold-start while other units run on

**State:** fixed

**Found by:** a tester of the core.

**Showed:** Units 0 to 7 of nine cold-started during a ramp of half an hour, and the farm went straight to the new limit.

**Cause:** An order names the generations of only eight units ([FARM-7](farm-7.md)), which stand for the whole farm.

**Fix:** None was tried. In 14 plans, no loss of two or three hosts restarts every witness and spares another unit.

**Test:** `tests/bugs/promises/repro/rising_ramp_ends_though_a_unit_that_is_no_witness_ran_on.py`, as an expected failure.

**Cost:** None.
