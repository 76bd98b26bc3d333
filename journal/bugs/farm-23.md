# FARM-23: Retiring a turbine erases the gaps from its past reports

**State:** fixed

**Found by:** the audit.

**Showed:** Yesterday's coverage went from 0.000125 to 1.

**Cause:** Nothing at all was expected of a retired turbine.

**Fix:** A gateway notes when a turbine is retired, and expects data until then. If no gateway saw that,
the turbine's last reading stands for it.

**Test:** `EnergyOnDisk.ARetiredTurbineKeepsItsGapsUntilItsRetirement`.

**Cost:** None.

**Attacked:** A gateway that was down for the retirement, or had a new disk, still erased the gap since the
turbine's last reading. Gateways now tell each other when it was:
`EnergyOnDisk.AGatewayThatMissedARetirementLearnsWhenItWas`.
