# No service starts on a folder that nobody initialized

## The problem

The folder beneath a disk that is not mounted is byte for byte a new disk, on which a machine started by itself ([FIELD-12](bugs/field-12.md)). With
the disks of all hosts and the plant late, the units began a new generation without their limits. With the gateways' disks late too, as under one late
storage system, a locked turbine generated.

## Options

1. **Watch for a late mount, and exit.** That was the first fix, `LateMountWatch`. It acts after the harm, since the unit has by then begun again, and a
   host that is restarted joins that new generation. It also took an unmount for a late mount ([UPKEEP-1](bugs/upkeep-1.md)). Its file said that no fix was
   possible, which is true only while a new disk needs no command.
2. **A marker that a person writes, and nothing else counts.** An upgrade, a machine's new address and a first `site_id` would then each need a step, and
   the migration would have to know the machine.
3. **A marker, or the machine's own data.** Chosen. Only a running service makes a process's folder, so such a folder proves as much as the marker does.
   The service then writes the marker itself, and the migration needs no part in it.

The marker is an empty file that is named for the site and the machine's address, so nothing can tear it and several machines can share a folder. A marker for
each host, plant or gateway was dropped: growth adds parts to machines that exist, and gateways are renumbered.

In service, no process makes its folder unless the markers' folder is beside it, and a store whose folder has gone is unreadable and not empty. We
considered holding the data folder open and working through that descriptor. A disk that returns after a failure would then never be used again.

A service waits and does not exit. After a status of 2 systemd would not start it again, and the disk may come a second later.

We first also took a replica's folder that had become a plain file for unreadable. `Supervised.AControllerWhoseDiskIsGoneStillTakesPart` showed that to be needless, while the disk itself is there.

## What it does not cover

- A stale copy of the data, or a marker, beneath the disk. That is an old disk, which the gateways' witnesses catch.
- A supervisor's records may continue beneath a disk that was unmounted in service. They hold no order or account.
- A gateway whose disk is not mounted relays no stop. One whose folder cannot be examined still starts, as on a failing disk.

## Tests

Both new trials fail at 2826b930, where services wrote beneath their disks.

| Removed or changed | What holds its behaviour |
|---|---|
| The trial `disks_that_are_mounted_late_keep_what_they_have`, which demanded the exit with 2 | `disks_that_are_mounted_late_in_any_order_keep_every_order` demands the saved limit, and a lock and a stop too. `disks_that_drop_out_in_service_are_failing_and_never_empty` demands that no service ends with its disk. |
| FIELD-12's open case | The first of those, whose second subset is the case's |
| `DiskFile.SavesFailWhileTheDiskIsGoneAndWorkOnceItIsBack` | The same test. The disk that is back now has its marker, and a bare folder in its place takes no save. |
| The tests of a gateway's and a plant's folder in tests/site | The same tests, which first initialize the data folder |
| The harnesses' launch of a machine | It first initializes a folder that a test has emptied. `Site.boot` does not. |
