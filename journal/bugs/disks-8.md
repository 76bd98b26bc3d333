# DISKS-8: Beside a gateway of 3bddfc9d, a gateway is not current while the plant is off

**State:** fixed

**Found by:** an independent test of the fixes to stores and handover.

**Showed:** It was still `catching_up` after 30 s. It serves meanwhile, but by the code an upgrade waits for it.

**Cause:** The fix of [STORED-1](stored-1.md) waits for the other's energy records, and that release gives none while it hears no turbine. The fix stays, since the loss was worse.

**Fix:** No gateway of format 14 serves beside an earlier one, and the code that did is deleted. A gateway answers a sweep whether or not it hears a turbine.

**Test:** `EnergyReport.ComesBackFromABackupWhateverTheClockSays`, in which a gateway becomes current while no turbine reports.
