# SITE-10: Growing after an upgrade ends the rollback

**State:** fixed

**Found by:** the audit.

**Showed:** A turbine that was added between an upgrade and its raise started in the new format. The
rollback was then refused.

**Cause:** A new unit took the newest format that its replicas speak.

**Fix:** A unit that a stage adds waits until a gateway has answered, and starts in that gateway's
format, whatever build its hosts have. `tidal grow` adds no turbine unless every gateway's build has
the format of the units, and no host's has a newer one.

**Test:** `AMixedUnit.ThatIsAddedWaitsForAGatewayAndTakesItsFormat` and
`ATargetBuild.KeepsNewTurbinesOutUntilItsFormatIsRaised`.

**Cost:** The format must be raised, or the upgrade rolled back, before turbines are added. An added
unit does not start for the first time while no gateway runs.

**Attacked:** The first fix was the check in `tidal grow` alone, and an array in format 10 that grew
onto three hosts with the newer build got units in format 11. A unit that had lost all three disks
also took the newest format when it was forced to start. It now takes the array's:
`AMixedUnit.ThatHasLostAllItsDisksIsForcedToStartInTheArraysFormat`.
Eight simulated arrays in format 10 grew onto hosts with the newer build while both gateways restarted, and were
then rolled back. Every turbine was commanded at the end.
