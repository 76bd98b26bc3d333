# NEW-272: After a power cut that one plant outlives, the units may stay an hour apart, and share no start cycle

**State:** open, not reached

**Found by:** a tester of the core.

**Showed:** All hosts and one of two plants lost power, and one host booted five seconds before the others. The two plants' units then stayed an hour of cycles apart,
with no alarm. A change for all that named its start cycle started at once at those that were behind, and was not called late. That breaks O4.

**Cause:** A replica that hears only its turbine for three seconds takes that turbine's time, which after a restart is an hour ahead. Nothing steps whole units together afterwards.

**Fix:** None was tried. Units that are about to cold-start could leap to the latest time that their distant peers show.

**Test:** `tests/bugs/promises/repro/units_stay_an_hour_apart_after_a_partial_power_cut.py`, as an expected failure.

**Cost:** none
