# EXPORT-3: A gateway that is still reading its ledger shows a lost export limit as off

**State:** fixed

**Found by:** [the oracle of the export limit](../export-without-guesses.md#an-oracle-for-what-is-shown), in 23 of its first 1,000 runs.

**Showed:** The units start from disks that are older than the limit, and a gateway restarts with them. Until it has read its ledger, it shows the limit as `off`. The turbines stay held meanwhile.

**Cause:** The gateway waited for its ledger before it vouched, but not before it answered.

**Fix:** It shows `unknown` until it has caught up, unless every unit has been vouched for.

**Test:** `WholeGateways.DoNotShowALostExportLimitAsOffWhileTheyReadTheirLedgers`. Also `ExportControl.DoesNotShowTheLimitAsOffWhileAUnitIsHeldAndItsOwnOrdersAreUnread`.

**Cost:** none
