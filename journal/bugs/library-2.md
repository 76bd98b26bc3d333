# LIBRARY-2: A switch of law during one bad reading drops the whole load

**State:** open, not reached

**Found by:** an independent test of control laws and DISCON libraries.

**Showed:** Switched at full load during a sensor's glitch, turbines obeyed 8,300 to 0 Nm and 5° to 90° in one cycle, and reached 110% speed. docs/control-law.md promises no bump over 1.5° or a tenth of rated torque. It needs no library.

**Cause:** With a bad reading the law skips `control`, the only reader of the handover, so blank memory's command goes out. src/core/unit/state_machine.cpp offers the handover once.

**Fix:** None yet. To try: have the step defer a switch while a reading is bad, unless the turbine is stopped. That needs a new format.

**Test:** `tests/open_bugs/library/switch_during_a_bad_reading_drops_the_load.py`.

**Cost:** none
