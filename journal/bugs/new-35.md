# NEW-35: After a site has gone back to old or empty disks, one disk from before that undoes a saved stop

**State:** fixed

**Found by:** the promise check.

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

**Cost:** A sound disk needs an engineer if it alone holds the last generation, and the others' is five or more cold starts old
(see also [NEW-54](new-54.md)). So do two sound disks, if the third and the turbine's are both that old. Fields in format 11.

**Attacked:** With real processes, the script no longer shows it. In the tally it held with the plant's disk old or empty, and with two
generations that began in one cycle. The copy still prevailed in three cases, which are now blocked: the plant's
disk was from the same copy; one replica had been away since the generation that both histories share; or the site had
gone back to format 10. A copy in format 10, and two copies against a disk in whose generation the turbine has run, are now blocked
too (`ColdStartTally.DoubtsTwoSuchDisks…`). The copy still prevails if both other disks are empty, or if the turbine's disk is lost and only one
disk is left of the newer history. Those disks look just as they do when the copy is the sound one, and P3 assumes that they are not lost. A forced start takes the copy, as the status warns.

With real processes, one disk from a history that was given up was blocked as `disks_disagree` when its replica had restarted. But
if that replica ran on, cut off, until the new cycles had passed its own, it prevailed at the next cold start and undid a saved
stop (NEW-107). The rules for copies in format 10 and for two copies were only read.
