# STRESS-3: A plant with a slow clock source rejects timely votes, and makes safe stops

**State:** open, not reached

**Found by:** an independent test of lanes, networks and clock sources.

**Showed:** With 2 µs for each reading of the clock, as under the HPET, 24 turbines missed over 600 cycles in 30 s, and rode through 3 to 5 stops. That breaks P4 with no replica failed.

**Cause:** `wall_lead` in src/os/sockets.cpp returns its third attempt, however wide. An interrupt then looks like a step of the wall clock, and votes are dated "now", in the next cycle.

**Fix:** None yet. To try: keep the narrowest attempt, and convert a doubtful stamp by both leads. Easing `is_timely` instead would break P1.

**Test:** `tests/open_bugs/stress/slow_clock_source_stops_turbines.py`.

**Cost:** none
