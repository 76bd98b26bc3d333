# SHORE-11: A plant's restart undoes a library's shutdown that has yet to be found

**State:** fixed

**Found by:** an independent test of DISCON libraries.

**Showed:** ROSCO began its shutdown at 34 s, which Tidal latches at 94 s. The plant was restarted at 60 s, with or without warning. The turbine came back at 497 kW, and no stop ever latched.
A library that parks at 70° with no torque is found only at the turbine's next stop, so for it that window had no end.

**Cause:** Such a shutdown sets no record, and exists only in the library's memory. `StateMachine::start` blanked that at each new run of the unit, without the check that comes before any other erasing.
A cold start, or an outage of 256 cycles, begins a new run too.

**Fix:** A new run keeps the library's state, and checks it before the turbine may run. If no replica has that state, the turbine latches `state_lost`. [The entry](../a-librarys-stop.md#a-restart-during-a-shutdown) has the options.

**Test:** `Libraries.ThatHaveBegunToShutDownStayDownThroughAnyNewRun` and `ALibrary.ThatIsSoundNeedsAPersonAfterANewRunOnlyIfItsStateIsLost`.

**Cost:** After a restart of its plant, a turbine under a library waits for the check, 5 to 10 s. After a power cut of the whole site, each one that was generating needs an operator's restart.
