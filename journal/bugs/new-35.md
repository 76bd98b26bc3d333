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
in its generation, prevails only if it names another disk's generation, or the turbine has run in its own.
It never prevails over two disks that it does not name, or over one in whose generation the turbine has run.
Otherwise the cold start is blocked, as `disks_disagree`, and the status says to empty that disk.
The first version also doubted a replica that had decided since its start, which fixed seed 950 found.

**Test:** `AUnit.IsBlockedByOneDiskFromAHistoryThatWasGivenUpUntilThatIsEmptied`,
`AUnit.ColdStartsFromTheOnlyDiskThatSavedItsLastGeneration`, `ColdStartTally.DoubtsTheNewestDisk…`,
`ColdStartTally.TakesTheNewestDiskIfTheOthersAreOnlyBehind`.

**Cost:** A sound disk needs an engineer if it alone holds the last generation and never held the others', or held
it five or more cold starts ago. Fields in format 11.

**Attacked:** With real processes, the script no longer shows it. In the tally it held with the plant's disk old or empty, and with two
generations that began in one cycle. The copy still prevailed in three cases, which are now blocked: the plant's
disk was from the same copy; one replica had been away since the generation that both histories share; or the site had
gone back to format 10. It still prevails if it is in format 10 itself, which names no generation, if two disks are such copies,
or if the other disks are empty. So it does if the turbine's disk is lost too and only one disk is left of the newer history,
beside one that the copy names. A forced start takes the copy, as the status warns.
