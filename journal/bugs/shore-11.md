# SHORE-11: A plant's restart undoes a library's shutdown that has yet to be found

**State:** open, not reached

**Found by:** an independent test of DISCON libraries.

**Showed:** ROSCO began its shutdown at 34 s, which Tidal latches at 94 s. The plant was restarted at 60 s, with or without warning. The turbine came back at 497 kW, and no stop ever latched.
A library that parks at 70° with no torque is found only at the turbine's next stop, so for it that window has no end.

**Cause:** Such a shutdown sets no record, and exists only in the library's memory. `StateMachine::start` blanks that at each new run of the unit, without the check that comes before any other erasing.
A cold start, or an outage of 256 cycles, begins a new run too.

**Fix:** None yet. [The options](../a-librarys-stop.md#a-restart-during-a-shutdown) either stop healthy turbines, or only shorten the window.
A library avoids it by setting record 35, 36 or 98 as its shutdown begins. Under ROSCO, do not rely on `SD_Mode` alone.

**Test:** `tests/open_bugs/library/a_plants_restart_undoes_a_librarys_slow_shutdown.py`.

**Cost:** none
