# TRACED-1: The checker takes a disk for emptied that was only corrupted

**State:** fixed

**Found by:** a campaign, with seed 6610270108410947, and traced by an independent test.

**Showed:** P6 said that a turbine "ran by itself with no proof". That was a false alarm.

**Cause:** Of the kills before one start of the plant, only the worst fate acts on the disk. The checker knew that for two kills that overlap, but not for two that a third one joins.

**Fix:** It follows each kill through all further kills and pauses to the start that ended it, and compares those starts.

**Test:** `Regression.OnlyTheWorstOfChainedKillsActsOnThePlantsDisk`.

**Cost:** none
