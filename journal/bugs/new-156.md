# NEW-156: An added turbine with the older build runs on in a stopped farm if it gets a share before its stop

**State:** fixed

**Found by:** review

**Showed:** A stopped farm with an export limit grew onto three hosts with the older build. The gateways heard the new units before
any other, and wrote their shares. Those turbines were then never stopped. This was left of [NEW-88](new-88.md).

**Cause:** Such a unit counted as new only while it had had no change at all.

**Fix:** It also counts as new while it is ordered to run, and the ledger has neither seen it stopped nor let it start. A gateway
records no start in format 10 until an earlier unit has shown the farm's format.

**Test:** `MaintenanceLocks.StopAnAddedTurbineWithTheOlderBuildOnceThoughItGotAShareFirst`, and
`tests/bugs/site/repro/share_keeps_added_turbines_on_older_hosts_running.py`.

**Cost:** Gateways that have lost that record stop such a turbine once more, and audit that.
