# NEW-60: The checker let a later cold start or change excuse a false conflict

**State:** fixed

**Found by:** review

**Showed:** A forged refusal for a conflict that did not exist passed P3, if the unit cold-started or the value was set at any later time.

**Cause:** `check_conflict` looked for an explanation in the entire run.

**Fix:** It looks only at generations, formats and changes that had begun by the time of the answer. A site's machines have no common
clock, so there it still looks at all.

**Test:** `AConflict.*`.

**Cost:** none
