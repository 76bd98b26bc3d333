# QUAY-3: A period in which the clocks were set back is never copied, so new disks lose it

**State:** fixed

**Found by:** an independent test of backups, upgrades and stored data.

**Showed:** Both gateways' wall clocks were set back by 0.5 s, as a time daemon or a leap second may do. That ten-minute period then had 600.4 observed seconds, and 83 kWh lost to a stop. Both disks were replaced in turn by the manual's three steps: each gateway was `current`, and exited with 0. The period then had no observed time, and its availability and losses were null, for every turbine. That breaks E2, E3, E4 and B12. It showed in two runs of two with the clocks hurried through the period, and in one run of ten real minutes with a step of 2 s. Without the step, nothing was lost.

The same rule applies to a day that is over 31 days old, and there it drops **the energy too**. No run can observe a whole day, so this part was seen only with two old days that were written into `energy.db` by SQL. The one of 86,400.0 s survived the new disks. The one of 86,400.4 s went from 10,000 kWh to null, and a restore of a backup from before exited with 0 without it. A day is that long if the clocks went back by more than the sum of its gaps.

**Cause:** `totals_between` in src/gateway/energy/accounting.cpp counts the seconds that a clock repeats twice, so a row outgrows its period. `is_better` in src/gateway/energy/energy_log.cpp refuses any such row, even if this gateway has nothing for that period, and `to_add` then adds nothing. The sweep still counts as done.

**Fix:** A row that is longer than its period is taken if this gateway has observed none of that period, or has missed more than the row has too much. A ten-minute row's energy still comes only with its spans.

**Test:** `EnergyOnDisk.APeriodThatAStepOfTheClockHasLengthenedReachesANewDisk`.

**Cost:** none
