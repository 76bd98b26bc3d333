# NEW-200: A plant takes an intact store that it cannot read for an empty one

**State:** fixed

**Found by:** review of the fix of [NEW-55](new-55.md).

**Showed:** That fix added a field to the plant's store in format 11. A plant that found a store of an earlier commit would have started with no locks and no stops.

**Cause:** A store with a known format and a true checksum counted as empty if it did not decode. A replica refuses such a store.

**Fix:** So does the plant, and it leaves the file alone.

**Test:** `Host.APlantDoesNotTakeAnIntactStoreThatItCannotReadForAnEmptyOne`.

**Cost:** none

**Attacked:** A tester started the plant of ffc4443e on a store that dabe8f8d had written in format 11: it exited with 2, said why, and left the file
unchanged. Stores of the previous release (with a lock and a retired turbine, and with 400 turbines) were read in both directions. A truncated, random
or empty file still let it start. It held.
