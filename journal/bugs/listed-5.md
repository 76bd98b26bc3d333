# LISTED-5: A confirmation left out gateways that nobody had named

**State:** fixed

**Found by:** a review of the known limits, and then an independent test on real processes.

**Showed:** Only gateway 1 had witnessed a lock, and it was away after old disks. `confirm-locks` with no gateway named let the locked turbine run.

**Cause:** A confirmation left out every gateway that was not connected and had not objected. So did `force-cold-start --confirm-locks`.

**Fix:** Both leave out only the gateways in `--without-gateway`. The answer names those that are still awaited.

**Test:** `AColdStart.WaitsForAGatewayThatIsAwayUnlessTheConfirmationNamesIt`.

**Cost:** The engineer must name a gateway that is away. `--confirm-locks` and the field `confirm_locks` are gone.
