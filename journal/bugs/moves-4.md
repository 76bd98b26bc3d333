# MOVES-4: The drain of a host that a spare has replaced holds nothing

**State:** open, tried

**Found by:** an independent test of drains, spares and growth.

**Showed:** `drain 0`, `hand-back` and `drain 1 --in-place` each exited with 0, though the hand-back had refilled host 0. Stopping both latched every turbine. By G4 a drain lasts until `tidal undrain`.

**Cause:** `replicas_of_host` in src/gateway/link/drainer.cpp leaves out replicas that were taken over, so no unit records the drain.

**Fix:** A unit cannot record such a drain: `apply_drain` drops an order for a host that it neither uses nor has evacuated, and to change that step needs a new format. To refuse the drain would break upgrades and the replacement of a dead host. So the gateways note it in their ledger, with its owner. They refuse a hand-back or a stage that would fill the host, and a second drain beside it if it gets replicas all the same, as a spare may. The owner's `tidal hand-back --host` ends the drain and says so, since the manual's steps for a dead host end that way.

What remains: a gateway that has not got the note, because the gateways are cut apart or it runs the previous release, still allows both the hand-back and the second drain, and lets anybody end the drain.

**Test:** `ADrainThatNoUnitKeeps.BarsAHandBackUntilItsOwnerEndsIt` and the rest of that suite. `AHostsDrain.DISABLED_IsKeptByAUnitWhoseReplicaASpareHasTakenOver` shows what remains.

**Cost:** The drain of an idle spare or a replaced host must now be ended, like any other.
