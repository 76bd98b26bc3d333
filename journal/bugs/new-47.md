# NEW-47: A gateway's downtime loses its energy, if the gateway starts with a wrong clock and restarts before that is corrected

**State:** open, not reached

**Showed:** The only gateway was down for 8 s, started with its clock two days ahead, and was restarted with
the clock right. The day showed 0.34 of the meter's 0.97 kWh. This is what is left of [NEW-31](new-31.md).

**Cause:** The end of a gap is moved only by a step of the clock that the same process sees. So the energy
stays spread over the days that the wrong clock made of the gap.

**Fix:** None. The gap's length by the cycles would have to be saved with it.

**Test:** `tests/bugs/promises/repro/downtime_loses_its_energy_to_a_start_with_a_wrong_clock.py`, as an
expected failure.

**Cost:** none
