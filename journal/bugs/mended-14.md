# MENDED-14: Shelving a stop of a second cause ends the first cause's shelving

**State:** fixed

**Found by:** an independent test of the fixes to the operator's tools.

**Showed:** A turbine's `unproven` stop was shelved, and then its stop of another cause. The next `unproven` stop was not shelved (A4).

**Cause:** The fix of [CONSOLE-1](console-1.md). It limited a shelving to one cause, but the table still kept one shelving for each turbine.

**Fix:** The table keeps every shelving of a turbine's stops, and the latest one of a stop's cause decides. An end applies to the shelving whose cycle it has, so no event changes.

**Test:** `AlarmTable.KeepsAShelvingForEachOfATurbinesStops`.

**Cost:** A shelving that the previous release replaced or ended by way of a stop of another cause holds again after the upgrade, until it runs out.
