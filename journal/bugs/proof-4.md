# PROOF-4: A restart just after a passed proof test can blame the pitch sensor

**State:** open, not reached

**Found by:** [a trial of commissioning](../turbine-trials.md) against mock PLCs.

**Showed:** A restart two seconds after "Passed" latched `bad_sensor`, "pitch and its demand disagree", on one turbine of four. The plant's log had no line for it. A second restart worked.

**Cause:** By reading only: the test's last step asks for fine blades while the device feathers them, and that disagreement takes 3 s to be forgotten.

**Fix:** None yet. The manual says to wait. The end of a test should clear the comparison.

**Test:** None yet. It showed once, and has not been reproduced in virtual time.

**Cost:** none
