# RAISE-1: A reboot of the plant and two hosts puts units an hour apart

**State:** fixed

**Found by:** an independent test of format 13 and the fixes that came with it.

**Showed:** The plant and two of six hosts were stopped in good order, and came back on their own disks. The unit that had both hosts leapt an hour ahead, and the others did not. From then on one order started in cycles 360367 and 546, and was called `late`. An order with a start cycle from that unit was refused at all four. Its next safe stop got a `utc_ms` an hour in the future. Each such reboot adds an hour. That breaks O4 and S6. It showed in three runs of three, and not with one host rebooted.

**Cause:** The fix of [UNIT-2](unit-2.md) caused it; before it, these units stay on one time. `disk_report` in src/core/unit/base_search.cpp reports the disk's resumption whenever the turbine has restarted, even if that has kept its disk and a running replica has kept the time. Nothing brings the units together again ([LISTED-15](listed-15.md)).

**Fix:** A replica reports its resumption only if the turbine's disk does not know the replica's generation.

**Test:** `AUnit.KeepsItsTimeIfItsTurbineAndTwoReplicasRestartOnTheirOwnDisks`.

**Cost:** See [UNIT-2](unit-2.md).
