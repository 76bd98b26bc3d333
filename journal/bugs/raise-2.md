# RAISE-2: One start on empty folders makes the gateways raise the format, and ends the rollback

**State:** fixed

**Found by:** an independent test of format 13 and the fixes that came with it.

**Showed:** A site of 3bddfc9d was upgraded, and stayed in format 12. Its hosts and plant started once without their data disks, and the gateways held the turbines. Nobody confirmed them. The right disks came back in format 12, and the gateways raised every unit to 13. `tidal upgrade --check` of 3bddfc9d then refused the rollback. By G6 and docs/operations.md, a site can be rolled back until `tidal raise-format`. It showed in three runs of three, and not if the disks stayed.

**Cause:** The fix of [TOOLS-13](tools-13.md) caused it; before it, the same steps with a rehearsed upgrade end in format 12. A unit on empty disks begins in the newest format. `Witness::on_sample` in src/gateway/link/witness.cpp keeps that as the highest, though the gateway objects to that unit's history. `Gateway::restore_format` then orders it for the true one.

**Fix:** A witness notes a format only in a unit that is released, and that it has vouched for.

**Test:** `AColdStart.FromEmptyDisksThatNobodyConfirmsCountsAsNoRaise`.

**Cost:** None.
