# One planned stop to format 14

The fixes of this release change the laws, the frames and the stores. Under [the rule for rolling upgrades](formats.md), each would have
had to keep its old behaviour alive until the format was raised. Format 13 had already left 17 such checks in the unit and the gateway, and about 250 lines that
served only older programs. So format 14 speaks no earlier frame, and a site stops once to reach it. Upgrades roll again from 14 on.

## How old data is read

| Option | For | Against |
|---|---|---|
| Keep decoding formats 12 and 13 with the live structs and `Since<13, T>` | no new code | no stored struct could ever lose or move a field, and the next design turns frames into rows and stores into groups |
| Copy a frozen struct into a live one field by field, by position | 50 lines | two fields of one type that change places would be converted wrongly, and nothing would say so |
| **Frozen structs, and a function with named fields for each** | a live type may change in any way, and the compiler shows where | about 750 lines |

The converters were checked once against the live codec, while that could still write the old layouts: 40,000 random values of each of
the five stored types, half in each format, came back bit for bit. From now on the fixtures of five releases hold them.

JSON and SQLite files name their own fields, so those of formats 12 and 13 are not converted. Each step of a schema now marks its file with
today's format, so that an earlier release refuses it. A turbine's recordings of its stops name no format at all. They stay in the layout of format 12, which `formats.txt` pins.

## Laws

A store names its law by a fingerprint, and the shipped laws have new ones. The migration knows the two old fingerprints, and takes today's for the
same law. Replicas and witnesses use one function for it, or a witness would hold every turbine for a switch of law that it had not seen. Parameters are kept under a law's name, and
backups name laws by name, so neither needed anything. A library keeps its fingerprint.

Records keep their old fingerprints, since they are evidence. We first meant to replay them wherever the law still exists. But a library keeps its fingerprint
while the code around it has changed, so that replay could blame an old release for a right command. Nothing from before format 14 is replayed, and the report says so.

## A wrong guess

We took the constant `first_format` for a mere number when we raised it from 12 to 14. But a unit did not ask gateways "of the first format" about a restarted turbine, and that now meant
all of them. `MayLoseItsReplicasWhileTheyWaitToSaveItsRun` showed it, and the exception went.

## The check

A command that migrates a whole site would have to reach every machine's disk, and an old disk that is put back later would still need converting. So each machine
still converts at its own start, and the new command, `tidal upgrade --check-stop`, only reads. The playbook runs it on every machine before it stops any.
It leaves the gateways' databases alone, because SQLite creates files beside one that it merely reads.

Two things were wrong in the first plan for mixed sites:

- A machine converted its data and only then asked its peers. One that was restarted too early could thus neither serve nor go back. It now asks first, which costs its first start a second.
- A new machine told an old one that it had the rehearsal's format, to be refused. But 2826b930 takes that for the format after its own, and would have agreed. It is now told 254.

## Tests that went with their mechanisms

| Deleted | What holds the behaviour now |
|---|---|
| `ASiteRollsFromTheLastReleaseToThisBuildAndBack` | `ALoadedSiteOfTheLastReleaseIsStoppedMigratedAndRestarted`, for the real last release; `AnArrayIsUpgradedRolledBackAndHasAHostReplacedUnderLoad` still rehearses a roll |
| `library.StartsUnderTheLastRelease` | `AHeldSiteKeepsItsHoldAndItsLibrary`, for formats 12 and 13. No old service outlives a planned stop to start a new host program |
| three `ShownLocks` tests, of hiding an untaken lock | `UntakenLocks.IncludeEachNewOneUntilTheDeviceHasTakenAWrite`, and `LockConfirmation.NeedsATakenWriteEvenOnceTheUnitHasLostItsMajority`. A sample now always shows every lock |
| `StoresItsLastRateAsAGuessWhileItLacksAnOrder`, and the planted bug `an-order-is-stored-with-no-rate` | `StoresNoRateWhileItLacksAnOrder` |
| the halves of `RollsOutAndBackAndIsRaisedWithNoMissedCycle`, `KeepsToEachLimitThoughTurbinesGiveMoreOrLessThanTheLawAssumes` and `OneMayGetAReplicaThatVotesAgainButIsNotYetHeard` that began in format 12 | their other halves, unchanged |

Tests that were changed:

- `AUnitInTheOlderFormat`, `FromOldDisksGetsItsFormatBackBeforeItIsConfirmed` and `ATargetBuild` use format 14 and its successors, where they used 12 and 13.
- `AUnitInTheOlderFormat.CommandsNoCycleAgainThoughItsClocksResumeBeforeItsDisksDo` runs in format 14, as `AUnit.CommandsNoCycleAgainThoughTheReplicaThatOffersTheBaseHasNoResumption`.
- `AFlippedBit.ThatIsTheSameInTwoReplicasBeforeTheirStepsMakesNoPair` allows two missed cycles, and then compared the command with that of a unit which had missed none. But its law hashes the sensors, which a missed cycle may change. It had passed by the luck of that hash, which two new ratings ended. Its law now ignores the sensors, and still remembers a flipped bit for ever.
- `CanBeForcedFromTheNewestDiskThoughThatCannotSave` ran in format 12, where no disk could show that its hosts were synced. It now fails the disk at each of 60 moments of the move, demands the same of each run, and demands that some need the force.
- The fixtures' history is asked for until one second later, and must still have every old value. The fixture of format 13 showed that the last second of a span may be rounded away after a restart, by 2826b930 too, though its row is on disk.
- `AnArrayKeepsEverything` still demands the old shelving after the upgrade. After it has restarted that turbine, it now demands that the shelving has ended.
- The planted bug `older-format-ignores-the-resumption` was no longer caught in format 14, so we took its branch for one that served only format 12. It does not: it also protects a unit whose one running replica has an earlier time. `CommandsNoCycleAgainThoughAReplicaThatWasAwayHasKeptAnEarlierTime` now catches it, as `a-replica-that-ran-on-hides-the-resumption`.
- The campaign's upgrades all go from format 14 to the rehearsal's. Seven in ten used to go from 12 to 13. No other draw of a seed has changed.
- `RecordsAreExportedAndChecked` demands that the replay of formats 12 and 13 is reported as not judged, where format 12's was judged.
