# NEW-197: A gateway with an old disk lacks a period's energy that the other has

**State:** fixed

**Found by:** the promise check.

**Showed:** Both gateways were down as a period ended. Later one of them and the plant came back with older disks. Half a minute
on, they gave the period 7 and 11 kWh.

**Cause:** A gap is filed under the period in which it ends, and was sent only with that one, up to ten minutes later.

**Fix:** A period is also sent with the gaps that begin in it and have ended since.

**Test:** `EnergyOnDisk.APeriodGetsItsPartOfAnothersGapThatEndsInTheNext`, and its script in `tests/bugs/cases.tsv`.

**Cost:** Such a gap is sent twice.
