# FARM-23: Retiring a turbine erases the gaps from its past reports

**State:** fixed

**Showed:** Yesterday's coverage went from 0.000125 to 1.

**Cause:** Nothing at all was expected of a retired turbine.

**Fix:** A gateway notes when a turbine is retired, and expects data until then. If it was down at the time,
the turbine's last reading stands for that.

**Test:** `EnergyOnDisk.ARetiredTurbineKeepsItsGapsUntilItsRetirement`.

**Cost:** None.
