# HISTORY-1: A gateway that fills a gap in its energy records erases the downtime that only it had observed

**State:** open, tried

**Found by:** an independent test of clients' records under faults.

**Showed:** Gateway 1 heard no turbine for 8 s, in which one was locked. Gateway 0 reported 7 s of maintenance and 0.98 kWh lost. With all well again, gateway 0 was killed, and came back on its own disk 12 s later. Both gateways then reported no maintenance, no loss and an availability of 100%. That breaks E2, E3 and E5, in 3 runs of 3. The two faults need only fall into one ten-minute period. The metered energy stays right, and an orderly stop of gateway 0 lost nothing.

**Cause:** `EnergyLog::merge` in src/gateway/energy/energy_log.cpp replaces a period's whole row of times and losses if `is_better` finds that the other gateway observed longer. It does not add what each saw alone.

**Fix:** In part. A period keeps the higher of the two gateways' figures for each kind of time and loss, as far as the better row has missed any time. That mends the case that showed it.

What remains: if each gateway alone saw another downtime of the same kind, at one turbine in one period, only the longer counts, and the other shows as a gap. To try: keep times and losses with each span, and not only with the period.

**Test:** `TwoGapsInOnePeriod.DISABLED_AddUpTheDowntimesThatEachSawAlone` shows the remainder. The fixed part has `TwoGapsInOnePeriod.KeepADowntimeThatOnlyOneGatewaySaw`.

**Cost:** none
