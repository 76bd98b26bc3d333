# SIM-12: `tidal check` passes a restart or a setpoint that nobody ordered

**State:** fixed

**Found by:** the audit.

**Showed:** With one client's record taken out, a latched stop was lifted, or a turbine curtailed, and every promise "held".

**Cause:** A revision without a client's record passed for a restart, and its values were taken on trust.

**Fix:** In a simulation or drill, such a revision may only set a value that a request with an unknown outcome asked for. Gateways may also set an export share in a run with an export limit, and stop a turbine that a client has asked to stop or lock: they restore locks, and repeat a stop whose key is in doubt. A stop that was not ridden through needs a restart on record.

**Test:** `FalsePasses.ARestartThatNobodyOrdered`, `FalsePasses.ALimitThatNobodyAskedForUnlessAnAnswerWasLost`.

**Cost:** none

**Attacked:** From a simulation with two restarts and two changes of a limit, only the later restart or the later change was taken
out of the clients' records. P3 was broken both times.
