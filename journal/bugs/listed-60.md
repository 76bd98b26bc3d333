# LISTED-60: About 20 planted bugs also switch off a newer guard

**State:** fixed

**Found by:** a review of the project's own record ([tests-changed-for-scale](../tests-changed-for-scale.md)). It is confirmed in the code.

**Showed:** They no longer show that the marks alone hold P16 and P22.

**Cause:** The newer guard hid them, so their edits in tests/mutants were widened.

**Fix:** Each such guard is also switched off alone, in tests/mutants/overlapping.toml. Tests that we had caught nine of those fourteen. Five new tests aim at the rest, in states where the other guard does not apply.

**Test:** `tests/mutants/plant`, with the names in that table.

**Cost:** none
