# RETURNING-1: A host whose replicas are returning from a drain is said to be replaced

**State:** fixed

**Found by:** a reading of the code.

**Showed:** If a second host was drained before the first one's replicas were back from their spare, the first raised the alarm "replaced by a spare", though it had not failed.

**Cause:** `is_away_for_drain` in src/gateway/monitoring/snapshot.cpp looked only at the last evacuation. Format 13 also keeps earlier ones.

**Fix:** It looks at all of them.

**Test:** `MonitoringOfASpare.TakesNoHostForReplacedWhoseReplicasAreReturningFromAnEarlierDrain`.

**Cost:** none
