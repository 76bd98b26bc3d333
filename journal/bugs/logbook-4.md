# LOGBOOK-4: A meter that goes back to under half of its reading is counted again from zero

**State:** open, tried

**Found by:** an independent test of clients' records under faults.

**Showed:** The plant was stopped in order, and came back 5 s later on an older copy of its disk. Its meter went back from 2.0 to 0.7 kWh. The report rose from 2.01 to 2.71 kWh, though the turbine had stood still, and it stayed so. That breaks E1. It showed in three runs of three, and in two runs of random faults. The copy must be from the first half of the turbine's life, and the old reading at most twice what the rated power gives in the outage. So it takes a young site, or a long outage and an image from commissioning.

**Cause:** `metered_j` in src/gateway/energy/accounting.cpp takes any reading under half of the last for a reset to zero, and counts all of it as new. It does so even if the turbine was not running. `gap_between` in src/gateway/energy/spans.cpp then marks the gap as not metered, but keeps that energy.

**Fix:** In part. A meter that has gone back counts as reset only if the turbine can have made that much since it last had no control: since its replicas last missed it, or its unit's cold start. Otherwise the gap is unmetered, and has no energy at any gateway. That mends the case that showed it.

What remains: no gateway runs when the old disk comes back, nor for as long as the turbine would need to make that reading. The two readings are then those of a meter that was reset, and to count neither would lose that one's energy, against E1. To try: have the turbine report its meter's value at the start of its run.

**Test:** `Meter.DISABLED_FromAnOldDiskCountsNothingThoughNoGatewaySawItComeBack` shows the remainder. The fixed part has `OneReading.AMeterFromAnOldDiskIsNotTakenForOneThatWasReset` and `EnergyOnDisk.AnOldMeterThatOneGatewayKnewForOneCountsAtNoOther`.

**Cost:** If a meter is reset while no gateway runs, and the unit cold-starts shortly before one returns, the energy in between is unmetered.
