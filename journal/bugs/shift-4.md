# SHIFT-4: Under an export limit, a turbine's start is missing from the lost energy

**State:** fixed

**Found by:** an independent test of plain use by operators and their programs.

**Showed:** A turbine was stopped and started under an export limit that bound. In the 15 s after the order to run its potential was 2.10 kWh, it made 0.55, and the report had 1.16 as lost. The 2.7 s of `starting` were charged to nothing, and almost none of the rest to `stop`. docs/energy.md charges the way back to power to whatever stopped the turbine (E3). It showed in 3 runs of 3. Without the limit the figures added up, and all of the loss went to `stop`.

**Cause:** `EnergyReader::read` in src/gateway/energy/accounting.cpp ends a recovery once the power is nine tenths of the limit, which includes the allowance. A turbine that does not generate has an allowance of zero, so it has recovered at its first reading. Technical standby then has no loss.

**Fix:** A turbine has recovered only once it generates, and gives nine tenths of its share as well as of its allowance.

**Test:** `OneReading.TheWayBackUnderAnExportLimitLastsUntilTheTurbineGivesItsShare`.

**Cost:** If the export limit keeps it below its share, the stop is charged for up to a minute.
