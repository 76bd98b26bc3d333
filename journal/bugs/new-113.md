# NEW-113: A host that is cut from its units, but heard by the gateways, counts as up in the metrics

**State:** fixed

**Found by:** the promise check

**Showed:** None of its replicas was at work, yet `tidal_host_up` stayed 1, and Prometheus paged nobody.

**Cause:** The metric followed the alarms, which call a host lost only if its clocks are not to blame. Such a host
reports that they are.

**Fix:** The metric is also 0 if none of the host's replicas serves, and units go on without some for their clocks. The
alarm is still `clock_unsure`, as a gateway cannot tell that cut from a bad clock.

**Test:** `EveryScreen.CountsAHostAsDownIfItsUnitsGoOnWithoutItThoughItReports`.

**Cost:** A host whose clocks keep it out of every unit for 30 s now pages.

**Attacked:** Its script passes. Idle spares, a drained host and hosts whose plant was dead all counted as up, and killed hosts as
down.
