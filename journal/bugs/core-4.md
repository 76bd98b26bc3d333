# CORE-4: A cold start from two empty disks lowers the format

**State:** fixed

**Found by:** the audit.

**Showed:** The unit came up in the older format, which dropped its lock and refused new ones. So
did a new site that first started with a host down.

**Cause:** With two promises and no saved format, the unit took the oldest that both spoke.

**Fix:** Each command names the unit's format, and the turbine saves the highest. The order to force
carries the format of the rest of the array, or the newest on a new site. The cold start takes the
higher of the two.

**Test:** `AUnit.ForcedFromTwoEmptyDisksKeepsTheFormatThatItsTurbineRemembers`,
`AUnit.ForcedFromEmptyDisksEverywhereTakesTheFormatOfTheArray`.

**Cost:** One byte each in commands, samples and the turbine's store, in format 11. While a raise is
half done, a unit that is forced from empty disks takes the new format.

**Attacked:** Forced from empty disks twice, with the turbine restarted each time and the order
naming format 10. The unit stayed in format 11.
