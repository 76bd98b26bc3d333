# DISKS-8: Beside a gateway of 3bddfc9d, a gateway is not current while the plant is off

**State:** open, tried

**Found by:** an independent test of the fixes to stores and handover.

**Showed:** It was still `catching_up` after 30 s. It serves meanwhile, but by the code an upgrade waits for it.

**Cause:** The fix of [STORED-1](stored-1.md) waits for the other's energy records, and that release gives none while it hears no turbine. The fix stays, since the loss was worse.

**Fix:** In part. /api/v1/gateways says `lacks_only_energy`, and `tidal upgrade` no longer waits for that. The gateway still shows `catching_up`, since `current` would let the other's disk go with energy that only it has.

**Test:** `tests/open_bugs/stored/never_current_beside_the_last_release_without_a_plant.py`.

**Cost:** none
