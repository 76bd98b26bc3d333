# SITE-15: `tidal check` calls P7 broken in sound records of an older build

**State:** fixed

**Found by:** the audit.

**Showed:** "replica 0 proposed before it was admitted", in any run of an older build with a cold start.

**Cause:** Those builds record the admission of a cold start's leader after its first proposal.

**Fix:** In records from before format 11, a cold start counts as the admission of the incarnation that made it.

**Test:** `NoFalseAlarm.ForAnOlderBuildThatRecordedAColdStartsAdmissionAfterItsProposal`.

**Cost:** none

**Attacked:** Thirteen scenarios were simulated by the previous release, among them cold starts, bad disks, moves and a new
format. This build's check passed them all.
