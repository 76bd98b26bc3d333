# SCALE-1: The outside audit breaks P4 with 400 turbines

**State:** open, not reached

**Found by:** independent drills and audits at full size, on a 32-core VM.

**Showed:** `tests/system/promises_test.py --seed 951101 --turbines 400 --hosts 40 --seconds 50 --mix single` found 928 gaps of over two cycles, with 1.5% of the CPU withheld and every stall excused. Of eight audits of 48 turbines on four cores each, six broke P4 or P18, at the highest turbines.

**Cause:** Not traced. Compare [NOISE-3](noise-3.md) and [LISTED-51](listed-51.md).

**Fix:** None yet. To try: have lanes record their lateness, and trace the gaps.

**Test:** None yet. It needs 32 cores, and does not show at will.

**Cost:** none
