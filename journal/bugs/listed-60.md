# LISTED-60: About 20 planted bugs also switch off a newer guard

**State:** open, not reached

**Found by:** a review of the project's own record ([tests-changed-for-scale](../tests-changed-for-scale.md)). It is confirmed in the code.

**Showed:** They no longer show that the marks alone hold P16 and P22.

**Cause:** The newer guard hid them, so their edits in tests/mutants were widened.

**Fix:** None yet. To try: aim a test at each mark, where the newer guard does not apply.

**Test:** None yet. It is a gap in the tests, which only the missing tests would show.

**Cost:** none
