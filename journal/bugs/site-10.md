# SITE-10: Growing after an upgrade ends the rollback

**State:** fixed

**Showed:** A turbine that was added between an upgrade and its raise started in the new format. The
rollback was then refused.

**Cause:** A new unit takes the newest format that its replicas speak.

**Fix:** `tidal grow` adds no turbine while a unit's format is older than that of a running build.

**Test:** `ATargetBuild.KeepsNewTurbinesOutUntilItsFormatIsRaised`.

**Cost:** the format must be raised, or the upgrade rolled back, before turbines are added.
