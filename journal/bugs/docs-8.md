# DOCS-8: A drag that begins outside the grid widens the selection

**State:** fixed

**Found by:** the audit.

**Showed:** Marking a number and overshooting into the grid chose more turbines, and Stop took them
all.

**Cause:** Any pointer that entered a cell with its button down extended the selection.

**Fix:** Only a press that began on a cell extends it.

**Test:** "widens a selection only by a drag that began in the grid" in
`console/test/operating.test.ts`.

**Cost:** none

**Attacked:** In a real browser a drag began in a field and ended in the grid, and another followed a press on a cell that was
released outside it. Stop took only the chosen turbine both times.
