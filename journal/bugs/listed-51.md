# LISTED-51: No audit of 400 turbines has held P4

**State:** open, not reached

**Found by:** a review of the project's own record ([promise-check-runs](../promise-check-runs.md)). It rests on that record, and has not been reproduced since.

**Showed:** Audit 220801 had 140 gaps of over two cycles with no stall to excuse them, 16 of them before any fault. The machine withheld 18% of its CPU. See also [SCALE-1](scale-1.md).

**Cause:** Not traced. src/os/lane.cpp records no lateness.

**Fix:** None yet. To try: record it, and excuse a cycle only by an outside stall that overlaps it.

**Test:** None yet. It needs 32 cores, and does not show at will.

**Cost:** none
