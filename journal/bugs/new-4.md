# NEW-4: On a phone, the page moves under a finger

**State:** fixed

**Found by:** a review of the tests that had been eased.

**Showed:** The phone test had been eased to let the Stop button move by 1 px after a tap. A tap on
a cell that was 20 px out of sight moved it by 20.

**Cause:** The grid scrolled its cursor into sight after a tap, as it does after a key. A cell that
is a fraction of a pixel out of sight is the likely cause of the 1 px, which was not seen again. The
totals above the grid also took their size from their figures and warnings.

**Fix:** The grid does not scroll for a pointer, and on a phone the totals have a fixed size.

**Test:** "fits a phone" in `console/test/shift.test.ts` is exact again. It taps a cell that is
partly out of sight, and makes the totals stale.

**Cost:** none
