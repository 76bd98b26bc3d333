# NEW-49: A new turbine that cold-starts a second time no longer waits for the others to lower their shares

**State:** fixed

**Showed:** By reading, and then in a test. An added turbine had its share, and waited for an older one. After
another cold start it was confirmed, so the shares could add up to more than the export limit.

**Cause:** [NEW-24](new-24.md) made a turbine wait only in its unit's first generation.

**Fix:** An added turbine waits after every cold start. After a later one, `tidal confirm-locks` passes over
older turbines that are not heard, but not over one that is heard with too high a share.

**Test:** `ExportLimitOfAGrowingFarm.KeepsANewTurbineWaitingForTheOthersThroughASecondColdStart` and
`ExportLimitOfAGrowingFarm.LetsAnEngineerConfirmALaterColdStartBesideAnUnheardTurbine`.

**Cost:** Under a limit, added turbines need an engineer after a cold start while there is an older turbine
whose share the gateways have not seen since they started.
