# NEW-26: A power cut at the gateways loses the energy of a turbine's first half minute

**State:** open, not reached

**Showed:** The gateways of a site that was 20 s old lost power, and what they had not synced. Their
reports then lacked the 11 kWh that they had shown before, though the turbines' meters still had it.

**Cause:** `EnergyLog` never syncs `energy.db`. That is harmless once any reading of a meter is on disk,
since the next difference covers the rest. But the first reading can be lost, until the kernel writes it back.

**Fix:** None yet. `EnergyLog::record` should sync after it has saved a turbine's first reading.

**Test:** `tests/bugs/promises/repro/power_cut_loses_the_first_energy.sh`.

**Cost:** none
