# LOGBOOK-4: A meter that goes back to under half of its reading is counted again from zero

**State:** open, tried

**Found by:** an independent test of clients' records under faults.

**Showed:** The plant was stopped in order, and came back 5 s later on an older copy of its disk. Its meter went back from 2.0 to 0.7 kWh. The report rose from 2.01 to 2.71 kWh, though the turbine had stood still, and it stayed so. That breaks E1. It showed in three runs of three, and in two runs of random faults. The copy must be from the first half of the turbine's life, and the old reading at most twice what the rated power gives in the outage. So it takes a young site, or a long outage and an image from commissioning.

**Cause:** `metered_j` in src/gateway/energy/accounting.cpp takes any reading under half of the last for a reset to zero, and counts all of it as new. It does so even if the turbine was not running. `gap_between` in src/gateway/energy/spans.cpp then marks the gap as not metered, but keeps that energy.

**Fix:** In part. From format 13 a turbine reports what its meter showed when it started. A meter that has gone back to under half counts from there, so an old disk's reading is left out, and a meter that was reset keeps its energy. Other gateways take that start from the gap's energy. For a turbine of the last release, such a meter counts only if the turbine can have made that much since it last had no control.

What remains: that older rule, until the plant and its hosts are upgraded. It still counts an old disk's reading again if no gateway runs when that comes back, nor for as long as the turbine would need to make it. Format 12 has no field that tells this from a reset. In either format, the reading also counts again if the gateways have lost their disks too, and a backup is restored ([DOCK-6](dock-6.md)).

**Test:** `Meter.DISABLED_OfFormat12FromAnOldDiskCountsNothingThoughNoGatewaySawItComeBack` shows the remainder. The fixed part has `OneReading.AMeterThatWentBackCountsFromItsStartThoughNoGatewaySawThat`, `EnergyOnDisk.AnOldMeterCountsFromItsStartAtEveryGateway`, `OneReading.AMeterFromAnOldDiskIsNotTakenForOneThatWasReset` and `EnergyOnDisk.AnOldMeterThatOneGatewayKnewForOneCountsAtNoOther`.

**Cost:** Nine bytes in each sample and report. If a meter is reset and its plant restarts again, both while no gateway runs, the energy between the two is shown as unmetered.
