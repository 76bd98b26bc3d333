# LOOP-4: A library on a slow drive can take a small farm over its export limit in a storm

**State:** open, not reached

**Found by:** [random scenarios](../turbine-trials.md) with slow drives.

**Showed:** Under the example library, with a drive of 0.5 Hz, the 10 s mean of two turbines was up to 3.38% over the export limit, in 2 of 348 scenarios. X1 allows 0.5%.
Both scenarios also had crashes and pauses. With a drive of 1 Hz, or under the shipped law, the limit held.

**Cause:** Not traced. The generator may have to hold the rotor more often than the gateway has left room for.

**Fix:** None yet.

**Test:** `tests/open_bugs/scenarios/library-on-a-slow-drive-in-a-storm.toml`.

**Cost:** none
