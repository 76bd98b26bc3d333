# DISKS-4: Two leaving gateways hand over to each other

**State:** fixed

**Found by:** an independent test of the fixes to stores and handover.

**Showed:** While the third stalled, both exited with 0, and 3 of 5 saved orders were then in no trail.

**Cause:** The fix of [TRACED-3](traced-3.md) counted any peer's copy.

**Fix:** A peer that is leaving has taken nothing.

**Test:** `TwoOfThreeGateways.DoNotHandOverToEachOther`.

**Cost:** none
