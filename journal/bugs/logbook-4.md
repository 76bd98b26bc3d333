# LOGBOOK-4: A meter that goes back to under half of its reading is counted again from zero

**State:** fixed

**Found by:** an independent test of clients' records under faults.

**Showed:** The plant was stopped in order, and came back 5 s later on an older copy of its disk. Its meter went back from 2.0 to 0.7 kWh. The report rose from 2.01 to 2.71 kWh, though the turbine had stood still, and it stayed so. That breaks E1. It showed in three runs of three, and in two runs of random faults. The copy must be from the first half of the turbine's life, and the old reading at most twice what the rated power gives in the outage. So it takes a young site, or a long outage and an image from commissioning.

**Cause:** `metered_j` in src/gateway/energy/accounting.cpp takes any reading under half of the last for a reset to zero, and counts all of it as new. It does so even if the turbine was not running. `gap_between` in src/gateway/energy/spans.cpp then marks the gap as not metered, but keeps that energy.

**Fix:** A run counts from the meter's value at its start, whether or not the meter has since passed its last reading. Nothing is guessed from how far a meter went back. See [energy-by-identity](../energy-by-identity.md).

**Test:** `EnergyAgainstTheTruth.EveryFigureIsRightOrMarkedAsUnknown`, `OneReading.AMeterThatWentBackCountsFromItsStartThoughNoGatewaySawThat` and `EnergyOnDisk.AnOldMeterCountsFromItsStartAtEveryGateway`.

**Cost:** Every gap in which a turbine restarted is shown as unmetered, because an earlier or unseen run may have made more than the meter kept.
