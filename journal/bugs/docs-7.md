# DOCS-7: After new ratings, limits read 200% and `tidal check` calls a faultless run broken

**State:** fixed

**Found by:** the audit.

**Showed:** With the ratings halved, the farm's limit was shown as twice its rating, `WAPC_SetPct` read 20000, and the check said that P3 was broken.

**Cause:** A unit keeps the old rating as the limit of revision 0. The checker took that revision to be the new rating, and the gateway added the limits up as they were.

**Fix:** The checker takes the first setpoints from the records if they came from an earlier run's disks. The farm's limit and percentage count no turbine for more than its rating. A turbine's own row still shows the limit that is saved, which after a rise in the ratings holds it to the old one until it is set again.

**Test:** `NoFalseAlarm.ForLimitsThatAnEarlierRunSavedUnderOtherRatings`, `ModbusDevice.ShowsNoMoreThanTheRatingForLimitsThatWereSavedUnderAHigherOne`.

**Cost:** none

**Attacked:** A real array with saved limits and an export limit was restarted with half the rated power. The turbines and the
farm's limit kept to the new rating, a backup and restore worked, and the check passed.
