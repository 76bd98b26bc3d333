# CONNECT-19: `TidalSpareDown` holds for a host that is drained to a spare and switched off

**State:** fixed

**Found by:** an independent test of the clients and connectors.

**Showed:** The rule's condition held on real metrics, so planned work of over five minutes would alert. It was evaluated by hand, and not by Prometheus. Tidal's own alarms stayed quiet, as A4 says.

**Cause:** deploy/prometheus/alerts.yml ignores `tidal_host_drained_replicas`.

**Fix:** The rule leaves out a host with drained replicas.

**Test:** `deploy/prometheus/alerts_test.yml`.

**Cost:** none
