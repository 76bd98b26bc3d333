# FARM-27: `zone_lost` never clears once the zone's hosts are retired

**State:** fixed

**Found by:** the audit.

**Showed:** The alarm was still active 30 s after every unit was whole again.

**Cause:** Retired hosts are unknown, so the zone was never normal.

**Fix:** Hosts that are retired and hold no replica are left out, and a zone with no others is
normal.

**Test:** `Alarms.AZoneWhoseHostsAreAllRetiredIsNotLost`.

**Cost:** none

**Attacked:** With real processes and three gateways, both hosts of a lost zone were retired in one stage. The
alarm cleared, and stayed so when two gateways were restarted.
