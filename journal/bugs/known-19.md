# KNOWN-19: A replica cannot rejoin while its turbine is silent, so one later failure puts the turbine out

**State:** fixed

**Found by:** the audit.

**Showed:** The plant pauses for 4 s. One replica restarts, and 3.5 s later another dies. The turbine latches a stop, and a
restart does not help.

**Cause:** An admission is decided in a cycle, and a unit decides nothing without a sample.

**Fix:** The two members *endorse* the new incarnation in their heartbeats (`src/core/unit/agreement.hpp`). Once one has the other's
endorsement of the value that it holds itself, it counts the joiner's promise, and its next step writes the admission down.

**Test:** `AReplica.ThatRestartsWhileItsTurbineIsSilentCanStandInForAnyOther`, and `ENDORSE` in `spec/unit.pml`.

**Cost:** Needs format 11. The joiner takes part from the second cycle after the silence, so P4 goes on counting it as lost until
then. Two members that hold different values, or were in a takeover when the samples ended, cannot endorse. That takes a lost frame or
a failure in the last cycle before the silence.

**Attacked:** 1,000 silences with up to three restarts during them, short cuts and pauses at both ends, and often a second failure as the
samples returned. Every promise held, and every unit was whole at the end.
