# NEW-313: A logbook entry that is saved twice, by gateways that do not know of each other's copy, keeps only one id and date

**State:** open, tried

**Found by:** review of [NEW-294](new-294.md), and then shown on real processes.

**Showed:** Four gateways were cut into two pairs. An entry was saved at one pair, and its repeat at the other. When the cut healed, the repeat's id, date
and place were gone. The text stayed, and there was one entry. By reading, two attempts that are under way at once can do the same. That breaks A7.

**Cause:** Two disks are no majority of four, and gateways have no consensus.

**Fix:** None beyond that of NEW-294. Two answers that differ cannot both be kept, so one pair would have to refuse entries.

**Test:** `tests/bugs/promises/repro/logbook_entry_that_is_saved_on_both_sides_of_a_cut_changes.py`, as an expected failure.

**Cost:** None.
