# NEW-35: After a site has gone back to old or empty disks, one disk from before that undoes a saved stop

**State:** fixed

**Showed:** In the promise check, seed 20131. The plant and all three replicas went back to old or empty
disks, so cycles were used again. A stop was saved after that. In a later power cut one replica came back
with a copy of its disk from before. The unit took that disk's setpoints with no engineer, and the turbine
started, though the other two disks and the turbine had the stop.

**Cause:** `ColdStartTally::add` takes the highest version, and generations are ordered by cycles. The
copy's generation is from a history that was given up, and is higher. Nothing checked that it follows the
others' generation.

**Fix:** Each disk names the last four generations that it held. A disk that has just been read, and is alone
in its generation, prevails only if the turbine has run in that generation or it names another disk's.
Otherwise the cold start is blocked, as `disks_disagree`, and the status says to empty that disk.
The first version also doubted a replica that had decided since its start, which fixed seed 950 found.

**Test:** `AUnit.IsBlockedByOneDiskFromAHistoryThatWasGivenUpUntilThatIsEmptied`,
`AUnit.ColdStartsFromTheOnlyDiskThatSavedItsLastGeneration`.

**Cost:** A sound disk needs an engineer if it alone saved the last of five or more cold starts, or was empty
before it. Fields in format 11.
