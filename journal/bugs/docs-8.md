# DOCS-8: A drag that begins outside the grid widens the selection

**State:** fixed

**Showed:** Marking a number and overshooting into the grid chose more turbines, and Stop took them
all.

**Cause:** Any pointer that entered a cell with its button down extended the selection.

**Fix:** Only a press that began on a cell extends it.

**Test:** "widens a selection only by a drag that began in the grid" in
`console/test/operating.test.ts`.

**Cost:** none
