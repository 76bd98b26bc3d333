# LISTED-54: Three sightings under load are not traced: traffic, skew and memory

**State:** open, not reached

**Found by:** a review of the project's own record ([separate-servers](../separate-servers.md), [benchmark](../benchmark.md)). It rests on that record, and has not been reproduced since.

**Showed:** Beside a starved host, a sound one sent 320 Mbit/s in place of 90. Skew was 67 µs in place of 16, in 4 drills of 12. An old soak's memory rose, and this design has never run for an hour. P7 and service around the clock depend on these.

**Cause:** Not traced. Repeated checkpoints (src/core/unit/follower.cpp) may explain the traffic.

**Fix:** None yet. To try: bound each fault's traffic by a multiple of the healthy rate, and run a soak.

**Test:** None yet. None of the three shows at will.

**Cost:** none
