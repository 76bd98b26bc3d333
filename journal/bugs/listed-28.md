# LISTED-28: A large array may never start

**State:** open, tried

**Found by:** a review of the project's own record ([separate-servers](../separate-servers.md)).

**Showed:** That was seen with 400 turbines on a busy VM, 1,000 on three servers, and 2,000 on one. In groups of 50, 4,000 on one quiet VM did not start in [six drills of nine](../figures-of-format-14.md#what-they-show), perhaps for another cause. It breaks G2 and P21.

**Cause:** Scattered clocks multiply the datagrams, which keeps the clocks scattered (src/core/clock/array_clock.cpp).

**Fix:** None for the clocks. On hosts of one core, sites of 280 and 300 turbines in stations started, before and after [SHED-1](shed-1.md), and commanded the 170 to 240 that fitted ([stalls-and-shedding](../stalls-and-shedding.md)). So a lack of CPU alone does not keep an array from starting. To try: wake cold turbines on their station's grid, over a network that can be filled.

**Test:** `tests/open_bugs/drills/full-machine.toml`, which needs 32 cores.

**Cost:** none
