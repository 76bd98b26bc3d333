# TOOLS-11: Growth rewrites the gaps and coverage of periods that were finished

**State:** fixed

**Found by:** an independent test of the operator's tools.

**Showed:** A wholly observed period had `coverage` 1.0. After a growth from two turbines to four it had 0.5, and a gap of 1,200 s. That breaks E3, E4 and E5.

**Cause:** `energy_report` in src/gateway/energy/report.cpp had no date for a turbine's beginning, so all earlier periods counted it as unobserved.

**Fix:** Nothing is expected of an added turbine before some gateway first read it.

**Test:** `EnergyOnDisk.AnAddedTurbineHasNoGapsBeforeItsFirstReading`.

**Cost:** none
