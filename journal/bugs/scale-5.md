# SCALE-5: The doctor fails beside a turbine's side of one's own, and a long trail outlasts an upgrade's wait

**State:** fixed

**Found by:** independent drills and audits at full size, on a 32-core VM.

**Showed:** `tidal doctor` exits with 1 beside a healthy examples/turbine, and asks for Tidal to be run there, which breaks T6. With a trail of 7.5 GiB on busy cores, a restarted gateway was `current` after 84 s, and an upgrade waits 60 ([LISTED-34](listed-34.md)).

**Cause:** The doctor expected an answer to its probe from every machine of the plan, though the wire's page frees a turbine's side of that. The upgrade gave a gateway one timeout, however long its trail.

**Fix:** The silence of a plant that is not `real` is a fault only if a replica on the doctor's machine has not heard its turbine there meanwhile, by the machine's records. Otherwise the doctor says that it has not measured that delay. An upgrade no longer waits for the check of a trail: see [LISTED-34](listed-34.md).

**Test:** `system.TheDoctorAcceptsTheExampleTurbine`, and `AnOnlyGateway.LetsAnUpgradeGoOnBeforeItsTrailHasBeenScrubbed`. No trail of 7.5 GiB was tried again.

**Cost:** Beside such a plant the doctor reads up to 128 MiB of records. A doctor on an idle spare no longer fails for a simulated plant that is down.
