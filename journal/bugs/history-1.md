# HISTORY-1: A gateway that fills a gap in its energy records erases the downtime that only it had observed

**State:** fixed

**Found by:** an independent test of clients' records under faults.

**Showed:** Gateway 1 heard no turbine for 8 s, in which one was locked. Gateway 0 reported 7 s of maintenance and 0.98 kWh lost. With all well again, gateway 0 was killed, and came back on its own disk 12 s later. Both gateways then reported no maintenance, no loss and an availability of 100%. That breaks E2, E3 and E5, in 3 runs of 3. The two faults need only fall into one ten-minute period. The metered energy stays right, and an orderly stop of gateway 0 lost nothing.

**Cause:** `EnergyLog::merge` in src/gateway/energy/energy_log.cpp replaces a period's whole row of times and losses if `is_better` finds that the other gateway observed longer. It does not add what each saw alone.

**Fix:** Until a period's row is whole, a gateway also keeps its *stretches*: times and losses by cycles, cut at each stop and at least every minute. Where each of two gateways has seen what the other missed, each adds the part of the other's stretches that lies in its own gaps. [The design](../energy-stretches.md) has the options.

A gateway of 3bddfc9d sends no stretches. Beside one, a period keeps the higher of the two figures for each kind of time. That was the first fix, and it caused [LOGBOOK-2](logbook-2.md).

**Test:** `TwoGapsInOnePeriod.KeepADowntimeThatOnlyOneGatewaySaw` and `TwoGapsInOnePeriod.AddUpTheDowntimesThatEachSawAlone`.

**Cost:** One more row is written for each turbine every second, and about 1.5 kB is kept for each turbine and period that has a gap.
