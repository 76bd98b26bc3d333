# NEW-316: Energy that was shown is lost if a power cut takes the gateways' last writes and the plant's meter goes back too

**State:** fixed

**Found by:** the promise check.

**Showed:** Both gateways showed 10.5 kWh. After a power cut, with the plant on an older disk, they showed 0.001. That breaks E1, and is left of [NEW-26](new-26.md).

**Cause:** A gateway syncs only a turbine's first reading, and relies on the meter to bring the rest back. On a real machine the kernel's writeback should
bound the loss at about 30 s.

**Fix:** None. Each reading would have to be synced before it is shown.

**Test:** `tests/bugs/promises/repro/shown_energy_is_lost_if_a_power_cut_sets_the_meter_back.py`, as an expected failure.

**Cost:** None.
