# TOOLS-13: Old disks lower a raised format, and the confirmation leaves it so

**State:** fixed

**Found by:** an independent test of the operator's tools.

**Showed:** The hosts and the plant came back on disks from before `raise-format`. After `confirm-locks` the units were in format 12, and the old build's `upgrade --check` passed. By G6 no format is lowered.

**Cause:** Only the replicas and the turbine remember the format. A witness's entry has none.

**Fix:** Each gateway's witness saves the highest format that it has seen in a unit. The gateway raises it again just before it sends a confirmation or, if a replica cannot take part then, as soon as all three can. [The design](../format-13.md).

**Test:** `AColdStart.FromOldDisksGetsItsFormatBackBeforeItIsConfirmed` and `AMixedUnit.IsRaisedAgainAfterItsDisksHaveGoneBackOnceAllThreeCan`.

**Cost:** The unit is in the old format while it is held. The second raise is in the unit's records, but not in the audit trail.
