# NEW-299: A restore exits with 0 and leaves a later cut-out in place, if the backup had the defaults of the law to go back to

**State:** open, not reached

**Found by:** a tester of the units.

**Showed:** An untuned turbine tried a law of another family, and a backup was taken. Its first law was tuned later, and the trial went on. After a restore,
the switch back gave the later cut-out. It is left of [NEW-287](new-287.md).

**Cause:** A gateway shows no `kept_parameters` for defaults, and a restore skips a part that the backup lacks.

**Fix:** None. A backup through a gateway of the previous release lacks that part too, and the two cannot be told apart yet.

**Test:** `tests/bugs/site/repro/restore_leaves_later_parameters_of_the_law_to_go_back_to.py`, as an expected failure.

**Cost:** None.
