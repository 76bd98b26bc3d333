# PLANTED-1: Four planted bugs are no longer caught by their tests

**State:** open, not reached

**Found by:** CI's planted bugs.

**Showed:** These survive: a-woken-gateway-goes-on-with-a-move, a-date-ahead-is-believed, latch-is-lost-while-its-gateway-is-away, another-confirmation-hides-a-lost-latch. Each was caught before the fixes that came with format 13.

**Cause:** Not traced. A newer guard may now cover each, or its test may no longer reach it.

**Fix:** None yet. They are marked `open_bug` in their table, so they are still planted, and are expected to survive. No second reader has checked that change.

**Test:** `tests/mutants/plant`, with those names.

**Cost:** Until then, nothing shows that those four guards are tested.
