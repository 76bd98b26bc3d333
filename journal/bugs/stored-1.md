# STORED-1: Replacing the gateways' disks in turn loses the energy records

**State:** fixed

**Found by:** an independent test of backups and stored data.

**Showed:** An emptied gateway was `current` after 0.1 s. Once the other's disk was replaced too, a finished period's 8.7 kWh was null at both. That breaks E2 and E4.

**Cause:** `current` covered only the ledgers. Energy was copied from 5 s after the start, and only for periods that had ended.

**Fix:** Whenever two gateways have been apart, or one is leaving, a sweep copies and syncs the other's records as they stand. `current` and the handover wait for it. See [the design](../handover.md). The new test also showed that an old day with only minutes of readings was not taken by a gateway that had a share of a gap in it. It is now.

**Test:** `EnergyReport.OutlivesDisksThatAreReplacedInTurnAsSoonAsEachIsCurrent` and `EnergyReport.AGatewayThatLeavesHandsOverWhatOnlyItSawOfTheRunningPeriod`. The first case no longer shows it.

**Cost:** A restarted gateway is `current` about 0.7 s later. By the code, an emptied one takes about four minutes for 31 days, and one stays `catching_up` while another that is in touch cannot read its `energy.db`. It serves meanwhile.
