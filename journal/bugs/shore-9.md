# SHORE-9: Modbus cannot lift a speed limit if the ratings come from rpm

**State:** fixed

**Found by:** an independent test with controllers, PLCs and SCADA.

**Showed:** 11.5 rpm is 1,204,277 µrad/s. Writing back the 1204 that was read left a limit, and 1205 was refused. `--speed 11.5rpm` was refused as out of range.

**Cause:** Rounded steps were compared with exact bounds.

**Fix:** A value within one step of a bound is that bound, for power and for speed. The command line rounds to whole microradians before it compares.

**Test:** `RegisterMap.TakesAValueWithinOneStepOfARatingAsThatRating`.

**Cost:** none
