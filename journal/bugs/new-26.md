# NEW-26: A power cut at the gateways loses the energy of a turbine's first half minute

**State:** fixed

**Found by:** the promise check.

**Showed:** The gateways of a site that was 20 s old lost power, and what they had not synced. Their
reports then lacked the 11 kWh that they had shown before, though the turbines' meters still had it.

**Cause:** `EnergyLog` never syncs `energy.db`. That is harmless once any reading of a meter is on disk,
since the next difference covers the rest. But the first reading can be lost, until the kernel writes it back.

**Fix:** The file and its folders are synced after a turbine's first reading, and after the first write of a
gateway's run. A sync that fails is repeated with the next write.

**Test:** `EnergyLogFile.IsSyncedAfterATurbinesFirstReadingUntilThatSucceeds`.

**Cost:** A few syncs at a gateway's start, on the energy log's own thread.

**Attacked:** The gateways of a real site 22 s old lost their unsynced writes twice, 14 s apart. Both reports still agreed with
the turbines' meters.
