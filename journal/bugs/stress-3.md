# STRESS-3: A plant with a slow clock source rejects timely votes, and makes safe stops

**State:** fixed

**Found by:** an independent test of lanes, networks and clock sources.

**Showed:** With 2 µs for each reading of the clock, as under the HPET, 24 turbines missed over 600 cycles in 30 s, and rode through 3 to 5 stops. That breaks P4 with no replica failed.

**Cause:** `wall_lead` in src/os/sockets.cpp returned its third attempt, however wide. An interrupt then looked like a step of the wall clock, and votes were dated "now", in the next cycle.

**Fix:** A reading of the two clocks is a range, and the narrowest of up to three is kept. A wide one makes a date later by its width, and no longer counts as a step. The same case then missed no cycle.

**Test:** `AStamp.IsLateByNoMoreThanTheClocksTookToRead`.

**Cost:** none
