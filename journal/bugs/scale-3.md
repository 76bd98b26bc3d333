# SCALE-3: Near capacity, pauses of 50 ms latch turbines

**State:** open, not reached

**Found by:** independent drills and audits at full size, on a 32-core VM.

**Showed:** With 1,200 turbines on 32 cores, three pauses gave 826 needless stops, and 40 turbines ended latched. Only 0.9 s of CPU was withheld. That breaks P4 and P7.

**Cause:** Not traced. The lanes were already shedding as they started.

**Fix:** None yet. To try: as for [SCALE-2](scale-2.md) and [STRESS-5](stress-5.md).

**Test:** `tests/open_bugs/drills/jolt.toml`, which needs 32 cores.

**Cost:** none
