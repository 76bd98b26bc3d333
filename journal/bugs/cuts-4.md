# CUTS-4: After a power cut in its drain, a repeated `tidal upgrade` takes that drain for somebody else's

**State:** fixed

**Found by:** an independent test of power cuts and faults during the operator's procedures.

**Showed:** The plant and gateway 0 lost power while the upgrade drained host 0. It said "Run this again to go on". With every machine back, the repeat failed: "host 0 is drained, and not by an upgrade from this folder", and asked for `undrain --force`. That breaks G20, and showed in three runs of three. A rollback with 3bddfc9d's `tidal` failed likewise.

**Cause:** When the drain fails, `forget_ended_drains` in src/client/upgrade.cpp deletes the note `stage.lock/drained-0` unless the gateway shows a drain. A gateway that has just started shows none while the units are not deciding, though they still have it.

**Fix:** The note is deleted only if the gateway could show the drain: the host's replicas are all reintegrated, or every unit has a leader. A refusal is no proof, since a gateway that died may have made the drain first.

So a note may outlive its drain, as it also does after `undrain --force`, and an engineer's next drain from the same place passed for the upgrade's. Once the array is in format 13, an upgrade's drains have an owner of their own, and the units refuse it anybody else's. In format 12 they keep the engineer's, because 3bddfc9d's `tidal` must be able to end them in a rollback.

**Test:** The trials `an_upgrade_knows_its_own_drain_and_a_spare_that_lacks_the_build` and `an_upgrade_never_ends_a_drain_that_was_made_by_hand`.

**Cost:** `tidal undrain` asks a second time, as the upgrade, if it is refused. Without that, the audit of maintenance found that an engineer could not end the drain of an upgrade that had failed.
