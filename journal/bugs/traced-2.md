# TRACED-2: The checker credits a former host's decisions to the spare

**State:** fixed

**Found by:** a campaign, with seed 6610270108417564, and traced by an independent test.

**Showed:** P7 said that a replica "was reintegrated before it could save anything". That was a false alarm.

**Cause:** A host that a spare had replaced woke up, and recorded two decisions of cycles long past. The checker ignored which host had recorded them.

**Fix:** That rule counts only the decisions of the host whose disk fails. The time of a rejoin counts only decisions of cycles from its start or move on.

**Test:** `Regression.AFormerHostsOldDecisionsDoNotReintegrateASpareThatCannotSave`.

**Cost:** none
