# LISTED-51: No audit of 400 turbines has held P4

**State:** fixed

**Found by:** a review of the project's own record ([promise-check-runs](../promise-check-runs.md)). It rests on that record, and has not been reproduced since.

**Showed:** Audit 220801 had 140 gaps of over two cycles with no stall to excuse them, 16 of them before any fault. The machine withheld 18% of its CPU. See also [SCALE-1](scale-1.md).

**Cause:** That of [SCALE-1](scale-1.md), which was traced in a later audit of the same size. The records of this one were not kept.

**Fix:** That of SCALE-1. A lane now also tells each replica when its frames left, and the replica records a wait of over a slot. What a machine that withholds 18% of its CPU still costs is [NOISE-3](noise-3.md). Three audits of 400 turbines have [held since](../promise-check-runs.md#400-turbines-at-55a7e42a), one of them with seed 951101.

**Test:** `LatenessMeter.*`. [Lanes and fallback cores are gone](../direct-sockets.md), and a wake is timed after its frames have left.

**Cost:** none
