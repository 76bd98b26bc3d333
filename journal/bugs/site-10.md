# SITE-10: Growing after an upgrade ends the rollback

**State:** open, tried

**Showed:** A turbine that was added between an upgrade and its raise started in the new format. The
rollback was then refused.

**Cause:** A new unit takes the newest format that its replicas speak.

**Fix:** `tidal grow` adds no turbine while a unit's format is older than that of a running build.
Still open: new hosts report no build until they have replicas. If they are given a newer one than
the array runs, a unit that lies on them alone starts in its format. `tidal grow` would have to learn
their builds before it sends out the plan.

**Test:** `ATargetBuild.KeepsNewTurbinesOutUntilItsFormatIsRaised`. What is left shows in
`tests/bugs/run SITE-10`.

**Cost:** the format must be raised, or the upgrade rolled back, before turbines are added.

**Attacked:** An array in format 10 grew onto three hosts with the newer build. `tidal grow` exited
with 0, and the new units were in format 11.
