# The proof test

[Comparing two speeds](two-speeds.md) is far worse than guessing if both come from one sensor: 440 of 1,000 failures oversped, against about 20. A PLC's programmer who is asked
for a second speed may well copy the first. A map can refuse only the same address, so a person must unplug each sensor, and Tidal must see that it was done.

## Who turns the rotor

| Option | Outcome |
|---|---|
| the command drives the device by itself, as `check` reads it | not built. It knows of no lock, so it would turn a rotor under divers, and a lock could be confirmed while it did. A serial device takes only one client, too |
| the replicas run a law for the test | not built. The turbine would have to obey while untested, and with a sensor unplugged |
| the service does it, for as long as a command asks | chosen. It has the locks, the orders to stop, the driver and its watchdog. The plant's other turbines run on, and the logic is pure code that runs in virtual time |

The command reaches the service by a Unix socket. That was a file in the data folder at first, where a crash leaves it for every later copy of the folder to fail on. It is now in the abstract namespace, and each end checks the other's user.

## What counts as independent

The plan was to hold a slow speed and see only one channel fail. Two devices defeat that. A sensor that keeps its last value never seems to fail at a steady speed.
And a copy that keeps its last *good* value seems to go on working. So the rotor swings between 10% and 20% of rated. The sensor that is still plugged in must show it rise and fall, and the other must miss three swings,
because one wild value spoils two. `TheProofTest.PassesNoTurbineWithOneSensorAndRunsNoneAway` crosses three kinds of copy, either way round, with five dead readings.

A copy that reads zero makes the test ask for ever finer pitch. So the blades stop at 30°, and at 10° beyond what the first swing needed.

A switch that is wired only to a register protects nothing. So the test goes on asking for a turning rotor after the trip, and passes only if the device parks it anyway.

## What the record is tied to

A hash of the map's text would send someone to the sensors for a new comment or rating. The record holds for the device's address and each signal's register and encoding, or a library's code and settings.
The turbine's number is in the hash too, since two turbines may have the same map. A test that is begun cancels the record, or a failed one would be forgotten at the next start.

It lives only on the plant's disk. At first a copy beside the map counted too, so that a dead disk needed no diver. But the cancellation died with that disk, and a turbine that had failed ran again ([PROOF-1](bugs/proof-1.md)).
So did an old disk, as told below.

| Test that went with the copy | Test that holds its behaviour |
|---|---|
| `AProofRecord.BesideTheMapOutlivesTheDiskButNotATestThatIsBegun` | `AProofRecord.IsCancelledByATestThatIsBegunUnderAnyWiring` |
| the step `a_copied_record_holds_for_its_map_and_no_other` | `a_record_holds_for_its_map_and_only_on_the_plants_disk`, which has the same remapping, and also demands that a copy counts for nothing |

It has been tried only against mock PLCs. It cannot see a later change inside the device.

## An old disk

An old disk brought back a pass that a later test had cancelled ([PROOF-2](bugs/proof-2.md)). These were reasoned, and the last was built.

| Option | Why not |
|---|---|
| Cancel the record at every `unproven` stop | It sends a person to each turbine's sensors after every power cut without warning. |
| Tie the record to its file's inode | It catches a restored backup, but not an image of the disk. |
| A random id for each test, saved by the unit | A unit whose own disks have gone back would void a true pass. |
| A count of the tests | If the plant and the unit both lose their disks it begins again, and a still older disk then outranks it. |
| The date in seconds, or the last number plus one if that is higher | Chosen. |

The number is saved by the same count and note as the turbine's run, so no replica has a new rule. It costs a sample one byte until a turbine's first test. Eight bytes in every entry of the log
would have left room for two entries, and not three, beside a sample. A pass still comes back if the plant's disk and all three of the unit's go back together.
