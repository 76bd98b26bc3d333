# MENDED-11: A shelved flood leaves the shelf when its last turbine is restarted

**State:** fixed

**Found by:** an independent test of the fixes to the operator's tools.

**Showed:** Four turbines latched, one was restarted, and the alarm was shelved for two hours. It became current as soon as the rest were restarted (A4).

**Cause:** The fix of [CONSOLE-1](console-1.md). It shelves only the members that stand, but excused the others only while the alarm was active.

**Fix:** One rule holds, active or not: every member needs a shelving, but for those that were over when one that still stood was shelved. So a shelving from before a flood hides none of its other members either.

**Test:** `AlarmTable.AFloodStaysShelvedWithoutOnlyThoseThatWereOverWhenItWasShelved`.

**Cost:** If such a flood ends unacknowledged, and all its shelved members are shelved anew for later alarms, it becomes current again.
