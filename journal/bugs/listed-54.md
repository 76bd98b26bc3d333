# LISTED-54: Three sightings under load are not traced: traffic, skew and memory

**State:** open, tried

**Found by:** a review of the project's own record ([separate-servers](../separate-servers.md), [benchmark](../benchmark.md)). It rests on that record, and has not been reproduced since.

**Showed:** Beside a starved host, a sound one sent 320 Mbit/s in place of 90. Skew was 67 µs in place of 16, in 4 drills of 12. An old soak's memory rose, and this design has never run for an hour. P7 and service around the clock depend on these.

**Cause:** Not traced. Beside a host that was starved in three ways, a sound one sent 34 to 38 Mbit/s in place of 25 ([stalls-and-shedding](../stalls-and-shedding.md)). That is the second copies of [LISTED-36](listed-36.md), and far from the sighting. The skew was not looked for.

**Fix:** None yet. To try: a soak of an hour, and the traffic of a starved host under a library, whose checkpoints are large.

**Test:** `tests/open_bugs/stress/a_dead_host_overloads_the_others.py` prints the traffic that is explained. None of the three sightings shows at will.

**Cost:** none
