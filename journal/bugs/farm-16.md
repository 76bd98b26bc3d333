# FARM-16: The gateway that returns late counts up to ten minutes twice

**State:** fixed

**Found by:** the audit.

**Showed:** It ended 12% over the meters when it returned in the middle of a period.

**Cause:** The correction for a copied period was dropped once that period no longer adjoined the rest of the
gap.

**Fix:** The exchange of readings in [FARM-15](farm-15.md). There are no corrections any more.

**Test:** `EnergyOnDisk.AGapThatIsFilledBitByBitIsCountedOnce`.

**Cost:** As for FARM-15.

**Attacked:** It held in the drawn cases of [FARM-15](farm-15.md), in which gateways return at any point of a
period.
