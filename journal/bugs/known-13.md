# KNOWN-13: `tidal retire` takes the controllers from a rotor at speed

**State:** fixed

**Found by:** the audit.

**Showed:** After a safe stop the command ended in 0.2 s, at 0.9 rad/s and about 200 kW.

**Cause:** It took the state `safe_stop` for rest.

**Fix:** It waits for a measured speed of at most 0.02 rad/s, and the turbine is locked until it is
retired.

**Test:** `Growth.ATurbineInASafeStopIsRetiredOnlyOnceItsRotorRests`.

**Cost:** The seconds that a rotor takes to stop.

**Attacked:** A second run skipped the wait if one gateway had retired the turbine already; see
[SITE-2](site-2.md).
