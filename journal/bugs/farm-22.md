# FARM-22: A speed limit's loss is charged to the export limit, or to a fault

**State:** fixed

**Found by:** the audit.

**Showed:** All of a speed-limited turbine's loss went to an export limit that held nothing back, and after a
ride-through to `fault` for a minute.

**Cause:** An allowance that only trailed the power was taken for the cause, and the recovery waited for a
power that the speed limit did not allow.

**Fix:** What the speed limit lets through counts as the turbine's own limit in both. It is the measured power
while the rotor is at its limit and below its cap, and otherwise that of rated torque at that speed.

**Test:** `OneReading.ASpeedLimitsLossIsChargedNeitherToTheExportLimitNorToAnEarlierStop`.

**Cost:** Where both limits bind, the export limit's part is an upper bound.

**Attacked:** With real processes, a speed limit of 0.7 rad/s cost 0.35 kWh in 6 s, alone or under an export
limit with room. Under one that bound, only the further 0.32 kWh went to the export limit. Three gateways
agreed.
