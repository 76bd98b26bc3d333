# SCALE-3: Near capacity, pauses of 50 ms latch turbines

**State:** open, tried

**Found by:** independent drills and audits at full size, on a 32-core VM.

**Showed:** With 1,200 turbines on 32 cores, three pauses gave 826 needless stops, and 40 turbines ended latched. Only 0.9 s of CPU was withheld. That breaks P4 and P7.

**Cause:** Not traced at that size. The lanes were already shedding as they started, so the array did not fit, and a turbine that is shed for long latches.

**Fix:** In part: [STRESS-5](stress-5.md) and [SHED-1](shed-1.md). On hosts of one core, 190 turbines then rode through pauses of 50 ms with no latch, and about 220 is the most that those carry ([stalls-and-shedding](../stalls-and-shedding.md)). The drill itself has not been run again.

**Test:** `tests/open_bugs/drills/jolt.toml`, which needs 32 cores.

**Cost:** none
