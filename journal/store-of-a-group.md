# One file for a group's states

The layout of a group of more than one has since been replaced; see [block-log](block-log.md).

## The problem

Each replica had a file, a thread and a sync of its own. An order to the whole farm, or a host's return, made a host sync once for each of its turbines.
A controller that serves 50 replicas can save them all with one sync. But a store is the one thing that must never be misread, and a group brings a new way
to misread it: the config decides where a unit's state lies, and the config can be edited.

## Options

We reasoned about these, and built only the last.

| Layout | What is wrong with it |
|---|---|
| A file for each unit, as before | 50 syncs, or one `syncfs`, which also waits for the records on that disk |
| One value for the whole group, in two slots | Every order rewrites all 50 states, and one bad block loses them all. A group of one would need a migration |
| A log that is appended to | It needs compaction and free space, and a save on a full disk must still work |
| **Each unit's two slots, one unit after another** | A batch writes up to 50 scattered blocks. It still syncs once |

With the last, a group of one has the earlier file byte for byte, and `Store` is reused unchanged but for splitting its sync in two.
What a process finds may be only in the page cache, so it must be synced before its other slot is overwritten. One extra sync does that for all the units.

## Telling that a file is another group's

| Evidence | What is wrong with it |
|---|---|
| The file's length | A crash while the file is first extended leaves any length, and the host would refuse for good |
| A header block, or a file beside it | A group of one has none, and a damaged one says nothing |
| The owner in each state | Unit 0's state is the same in a group of 1 and of 50 |
| **The group's size in every slot** | Nothing that we know of |

A slot's format was 16 bits wide, and no format exceeds 8. The upper byte now holds the size less one, under the slot's checksum. It is zero in a group of one.
An older build reads it as an unknown format, and so leaves the file alone too.

Two cases were not in our first design:

- A group of 50 may have saved only its last unit. A group of one would find its own two slots blank. So every store reads the places of all 50.
- After regrouping, a host's new folders have other names, and look like empty disks. So the supervisor checks every controller's folder on the machine before it starts any.

Another site's states count as empty, and a copy is kept, as before. So does another turbine's state in a group of one. In a larger group that means a file
of another first unit, which is refused.

## Tests

tests/os/group_store_test.cpp has the layout, the count of syncs, 400 random kills, failed syncs and power cuts, and each pair of six groups as writer and reader.
Two planted bugs show that they can fail. `AReplicasStore.CountsAsEmptyAndIsKeptIfItIsAnotherSitesOrTurbines` has the same cases as before, through `GroupStore`
in place of `if_own`, which is gone.
