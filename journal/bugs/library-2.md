# LIBRARY-2: A switch of law during one bad reading drops the whole load

**State:** fixed

**Found by:** an independent test of control laws and DISCON libraries.

**Showed:** Switched at full load during a sensor's glitch, turbines obeyed 8,300 to 0 Nm and 5° to 90° in one cycle, and reached 110% speed. docs/control-law.md promises no bump over 1.5° or a tenth of rated torque. It needs no library.

**Cause:** With a bad reading the law skips `control`, the only reader of the handover, so blank memory's command goes out. src/core/unit/state_machine.cpp offers the handover once.

**Fix:** From format 13 the old law goes on while a reading is bad, unless it has failed, or the turbine has tripped or is stopped without load. A gateway calls a switch done only once the new law runs. [The design](../format-13.md).

**Test:** `AUnit.PutsOffASwitchWhileAReadingIsBadAndSoKeepsItsLoad`, `ASwitchDuringABadReading.IsPutOffAlikeByTheReplicasAndTheChecker` and `AReconfiguration.OfALawIsReachedOnlyOnceThatRuns`.

**Cost:** A switch waits until the reading is good, or has tripped the turbine.
