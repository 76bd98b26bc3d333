# NEW-75: Shutting down a drained host raises `zone_lost` if its zone has no other host up

**State:** fixed

**Found by:** a tester of the clients and connectors

**Showed:** With one host in each zone, a drain and a shutdown raised a high alarm.

**Cause:** The rule for a host allowed for drains, and the rule for a zone did not.

**Fix:** A zone is lost only if one of its lost hosts was not drained.

**Test:** `Alarms.AZoneWhoseHostsAreAllDrainedMayBeDown`.

**Cost:** none

**Attacked:** A zone's only host was drained and shut down, and then both gateways were killed and restarted; no alarm for a host
or a zone was raised in the next 22 s. Zones with several hosts were only read.
