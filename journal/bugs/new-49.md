# NEW-49: A new turbine that cold-starts a second time no longer waits for the others to lower their shares

**State:** fixed

**Found by:** a developer who fixed or attacked another bug.

**Showed:** By reading, and then in a test. An added turbine had its share, and waited for an older one. After
another cold start it was confirmed, so the shares could add up to more than the export limit.

**Cause:** [NEW-24](new-24.md) made a turbine wait only in its unit's first generation.

**Fix:** An added turbine waits after every cold start. After a later one, `tidal confirm-locks` passes over
older turbines that are not heard, but not over one that is heard with too high a share.

**Test:** `ExportLimitOfAGrowingFarm.KeepsANewTurbineWaitingForTheOthersThroughASecondColdStart` and
`ExportLimitOfAGrowingFarm.LetsAnEngineerConfirmALaterColdStartBesideAnUnheardTurbine`.

**Cost:** Under a limit, added turbines need an engineer after a cold start while there is an older turbine
whose share the gateways have not seen since they started.

**Attacked:** A real farm with an export limit was grown twice and restarted three times, once with an older unit blocked; all
other turbines ran again, each with its right share. The wait for an older turbine with too high a share was only read.
