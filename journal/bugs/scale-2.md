# SCALE-2: Short stalls of the machine grow into safe stops

**State:** open, not reached

**Found by:** independent drills and audits at full size, on a 32-core VM.

**Showed:** With 400 turbines and one host at a time returning empty, two drills of three broke P4. In one no stall was over 7.9 ms, yet 56 turbines stopped briefly. The third, on a quiet machine, missed nothing.

**Cause:** Not traced. The highest turbines had most of the gaps, which points to shedding.

**Fix:** None yet. To try: keep traffic from growing with trouble: send no copies of frames while any ballot is late.

**Test:** `tests/open_bugs/drills/reboot.toml`, which needs 32 cores and does not show it every time.

**Cost:** none
