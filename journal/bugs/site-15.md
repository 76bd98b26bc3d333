# SITE-15: `tidal check` calls P7 broken in sound records of an older build

**State:** fixed

**Showed:** "replica 0 proposed before it was admitted", in any run of an older build with a cold start.

**Cause:** Those builds record the admission of a cold start's leader after its first proposal.

**Fix:** In records from before format 11, a cold start counts as the admission of the incarnation that made it.

**Test:** `NoFalseAlarm.ForAnOlderBuildThatRecordedAColdStartsAdmissionAfterItsProposal`.

**Cost:** none
