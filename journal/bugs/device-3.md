# DEVICE-3: One bad power sensor curtails the whole farm to zero

**State:** fixed

**Found by:** an independent test of real turbines and their sensors.

**Showed:** Under a limit of 1.9 MW, one of four turbines read 32,767 kW, and stopped. The other three made nothing 45 s later, and `export_exceeded` was raised. A negative reading would have hidden an excess.

**Cause:** The export limit took the raw reading, whatever its quality.

**Fix:** `TurbineView::reading` gives nothing for a reading that is old or bad, and the export limit uses only that. Such a turbine is counted at the most that it may give. The first fix treated it as silent, which caused [DEADLINE-1](deadline-1.md) and [DEADLINE-8](deadline-8.md).

**Test:** `ExportRoutesTest.CountsATurbineWithABadPowerReadingAtItsShare` and `ExportRoutesTest.NeitherRaisesNorHidesThatAlarmForABadPowerReading`.

**Cost:** That of [DEADLINE-1](deadline-1.md).
