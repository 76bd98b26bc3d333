# WITNESS-11: After a raise of the export limit, one dead unit keeps another held

**State:** fixed

**Found by:** an independent test of the gateways' orders and holds, on real processes.

**Showed:** Two units were away while the limit was lifted. One came back with sound disks, and still awaited the export limit 20 s later. Both gateways showed `unknown`.

**Cause:** No held unit's share was raised while any unit was unheard, since that one might know of a later order.

**Fix:** An order waits for no unheard unit if some unit has been deciding since it was given. That one would have had a later order too.

**Test:** `ExportLimitWithUnitsAway.ReleasesAUnitThatMissedARaiseThoughAnotherIsDead`.

**Cost:** none
