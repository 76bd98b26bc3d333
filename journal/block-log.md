# Many small values in a few blocks

## The problem

An order to the whole farm changes every unit's state, and every entry of each gateway's witness. Both stores were laid out for single changes.

- A group's file had two blocks for each unit. A farm-wide order wrote 50 blocks with a gap after each, in each controller. Ten a second at 4,000 turbines
  make 120,000 writes and 490 MB a second. A drill of 14 orders to 2,000 turbines made 90,000 writes on the machine's one disk.
- The witness kept a file for each 250 entries, and another for their notes. A farm-wide order to 4,000 synced 16 files in turn. A single order copied all
  4,000 entries on the thread that serves stops, and compared them on another. That was 12% of both gateways' CPU at 200 orders a second.

## Options

We reasoned about these, and built the last.

| Layout | What is wrong with it |
|---|---|
| One value for all, in two slots | A single order to one of 4,000 would write a megabyte, and one bad block would lose them all |
| A log that grows, and is compacted | It needs free space, each sync commits the file system's journal, and compaction holds up answers |
| A log beside the witness's pages | Two files that must be of one time, and still 16 syncs at each compaction |
| SQLite | The controllers and the simulated disk have no use for it, and it needs free space too |
| **A ring of blocks that steps over those in use** | A bad block costs several values their last save, and the file must have a block for each value |

`BlockLog` packs the changed values into blocks, each with a checksum and a sequence number, and appends those to a ring. It never overwrites a block that holds
a value's last synced copy, so it needs no compaction. A group's file has the same size as before. The witness's has 4.7 kB for each turbine, of which a farm-wide order writes a small part.

A block is a `Store`'s slot, with the same header. So each kind of store refuses the other's file by the group's size, and the migration's search for old formats works on both.
A group of one keeps its `Store`, byte for byte. The witness's old pages are still read, beneath the new file, so the migration of those did not change.

Three rules came from `Store`. What a process finds is written again and synced before any block is reused. After a failed save the file is read anew, and every value is saved again.
And after each sync the next free block is read, to notice a copy that somebody has put in the file's place.

## What it costs

A damaged block used to cost one unit its last save on that disk. It now costs those that were saved in the same block, and each falls back to any earlier copy in the ring.
To the protocol that is an old disk, as before.

## Tests that changed

| Before | Now |
|---|---|
| `AGroupsStore.LosesOnlyOneUnitToADamagedBlock...` | `...LosesOnlyTheStatesInADamagedBlock...`. It saves each unit by itself, and expects the same. It is weaker by the cost above |
| `AWitnessFile.KeepsEveryTurbineOfALargeFarm` | `...KeepsEveryTurbineOfAFarmThatGrows` |
| Tests and a trial that damage, remove or block the file `witness-0` | The same, with the file `witness` |

`AGroupsStore.LosesNothingSavedToKillsFailedSyncsAndPowerCuts` is unchanged, but it no longer catches a store that reuses blocks before it has synced what it found, because the ring is slow to come round.
Three tests are new, each with a planted bug: that one, a state that rests while others go round the ring, and a copy in the file's place.
