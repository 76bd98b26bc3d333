# CONNECT-19: `TidalSpareDown` holds for a host that is drained to a spare and switched off

**State:** open, not reached

**Found by:** an independent test of the clients and connectors.

**Showed:** The rule's condition held on real metrics, so planned work of over five minutes would alert. It was evaluated by hand, and not by Prometheus. Tidal's own alarms stayed quiet, as A4 says.

**Cause:** deploy/prometheus/alerts.yml ignores `tidal_host_drained_replicas`.

**Fix:** None yet. To try: count those too.

**Test:** `tests/open_bugs/record/prometheus_calls_a_drained_host_a_dead_spare.py`.

**Cost:** none
