# NEW-37: A revision from before every disk was emptied counts again after the next cold start

**State:** fixed

**Found by:** a developer who fixed or attacked another bug.

**Showed:** In a unit test. The steps of [NEW-15](new-15.md), and then a power cut. An order that named
revision 3 of the lost generation met no conflict with what had been saved as revision 1.

**Cause:** A revision of another generation counted up to the last number that cannot have been used
twice. A unit that has lost every disk works that number out from its new history alone.

**Fix:** A revision of another generation counts for nothing.

**Test:** `RequestConditions.ARevisionNumberThatMayHaveBeenUsedTwiceCountsOnlyWithItsGeneration`.

**Cost:** A conditional change from before a cold start conflicts for any value that has ever been set.
Its sender looks again.

**Attacked:** The same sixteen conditional changes as for NEW-19 were sent to real processes after every disk was emptied and the
whole site then restarted. None overwrote the newer limit.
