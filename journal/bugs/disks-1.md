# DISKS-1: A sweep books time and lost energy twice if gateways' clocks differ

**State:** fixed

**Found by:** an independent test of the fixes to stores and handover.

**Showed:** With clocks 20 s apart, a settled period kept 619 s in 600. That breaks E3.

**Cause:** The fix of [STORED-1](stored-1.md) took a running period's row whole, though by our clock less of the period had passed.

**Fix:** Such a row is scaled down to the time that we have counted.

**Test:** `EnergyOnDisk.ARunningPeriodFromAClockThatIsAheadAddsNoTime`.

**Cost:** none
