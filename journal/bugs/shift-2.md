# SHIFT-2: With house load, the farm stays well under a low export limit, and shares it unevenly

**State:** fixed

**Found by:** an independent test of plain use by operators and their programs.

**Showed:** With a declared signal, simulated turbines have the 2 kW of house load that docs/signals.md calls good data. Four of them, in full flow and with no fault, stayed 2.2% under a limit of 200 kW, 5 to 6% under one of 100 kW, and 14% under one of 50 kW. At 200 kW one turbine gave 198 kW, and the others nothing. This breaks X2. At 100 kW it showed in 3 runs of 3, and without house load the mean was 0.5% under. Two real turbines that gave 3% less than the law assumes were about 4% under a limit of 200 kW.

**Cause:** `plan_for` in src/gateway/link/export_allocator.cpp counts a turbine as held only within 2% of its allowance. Below 100 kW the house load is more than that, so a held turbine passes for `free`. Each round then starts its allowance anew from its net power, and `even_out` leaves it out. `most_overbooked` and `most_trim` give back only 2.3% of the target.

**Fix:** The allocator works out from torque and speed what the law reckons that the turbine gives. That says whether it is held, and the trim may make up for what is lost from there to the meter.

**Test:** `ExportControl.KeepsToALowLimitAndSharesItEvenlyDespiteHouseLoad`.

**Cost:** none
