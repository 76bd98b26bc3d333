# KNOWN-14: A turbine that is added to a stopped farm goes to full power

**State:** fixed

**Found by:** the audit.

**Showed:** After a saved stop for all turbines, `tidal grow` added one, which made 497 kW.

**Cause:** A new unit begins with an order to run.

**Fix:** A new unit [waits for its locks](core-12.md) like any other. If no other turbine is ordered
to run, the gateway first stops it, and audits that. Beside turbines that run, it still starts with
the default limits.

**Test:** `Growth.ATurbineThatIsAddedRunsOnlyIfAnotherDoes`.

**Cost:** none

**Attacked:** A gateway hung during the growth, so the new unit was held, and not yet stopped. After
a power cut it no longer counted as new, and made 499 kW in a stopped farm. The stop is now sent at
once, without waiting for the other gateway:
`MaintenanceLocks.DoNotDelayTheStopOfATurbineThatIsAddedToAStoppedFarm`. A second cold start before
that stop is saved still got past it: [NEW-44](new-44.md).
