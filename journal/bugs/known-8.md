# KNOWN-8: A control law can ignore a saved stop

**State:** fixed

**Found by:** the audit.

**Showed:** Under a law that ignores `run`, a turbine made 499 kW 25 s after its stop was saved.

**Cause:** Only the law carried out an operator's stop.

**Fix:** Each command says whether the turbine must stop. The actuator then feathers and brakes it,
as it does under a lock, whatever the law asks.

**Test:** `ActuatorTest.CarriesOutAnOrderToStopThatTheLawIgnores`.

**Cost:** One byte in a command, so unit and turbine must both be in format 11. A law can no longer
choose its own way to stop.

**Attacked:** Broke for a deputy's command, whose `stop` the actuator ignored, so that the law ruled
until the next majority. A deputy can now give the stop, and only a majority lifts it
(`DeputyTest.HasAnOrderToStopCarriedOutThatTheLawIgnores`).
