# CUTS-4: After a power cut in its drain, a repeated `tidal upgrade` takes that drain for somebody else's

**State:** open, tried

**Found by:** an independent test of power cuts and faults during the operator's procedures.

**Showed:** The plant and gateway 0 lost power while the upgrade drained host 0. It said "Run this again to go on". With every machine back, the repeat failed: "host 0 is drained, and not by an upgrade from this folder", and asked for `undrain --force`. That breaks G20, and showed in three runs of three. A rollback with 3bddfc9d's `tidal` failed likewise.

**Cause:** When the drain fails, `forget_ended_drains` in src/client/upgrade.cpp deletes the note `stage.lock/drained-0` unless the gateway shows a drain. A gateway that has just started shows none while the units are not deciding, though they still have it.

**Fix:** The note is deleted only if the gateway could show the drain: the host's replicas are all reintegrated, or every unit has a leader. A refusal is no proof, since a gateway that died may have made the drain first.

What remains, by reading: the note of a drain that was refused while a unit was not deciding stays until the next run. An engineer's drain of that host from the same place before then passes for the upgrade's, which ends it. To try: give the upgrade's drains an owner of their own, once no rollback needs the last release's `tidal`.

**Test:** None yet. The remainder needs a refused upgrade and then a drain. The trial `an_upgrade_knows_its_own_drain_and_a_spare_that_lacks_the_build` guards the rest.

**Cost:** While a unit is not deciding, a note outlasts a refused drain until the next run.
