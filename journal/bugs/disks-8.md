# DISKS-8: Beside a gateway of 3bddfc9d, a gateway is not current while the plant is off

**State:** open, tried

**Found by:** an independent test of the fixes to stores and handover.

**Showed:** It was still `catching_up` after 30 s. It serves meanwhile, but by the code an upgrade waits for it.

**Cause:** The fix of [STORED-1](stored-1.md) waits for the other's energy records, and that release gives none while it hears no turbine. The fix stays, since the loss was worse.

**Fix:** In part. /api/v1/gateways says `others_may_restart`, and `tidal upgrade` waits only for that. The gateway serves everything meanwhile.

It still shows `catching_up`, and that is the truth, so no fix is possible. `current` tells an operator that the other's disk may go. 3bddfc9d answers every question about energy with nothing while it hears no turbine, whether it has records that this gateway lacks or not. Its other messages say nothing of energy. So `current` would be a guess, and a wrong one loses records.

**Test:** `tests/open_bugs/stored/never_current_beside_the_last_release_without_a_plant.py`.

**Cost:** none
