# PROOF-4: A restart just after a passed proof test can blame the pitch sensor

**State:** fixed

**Found by:** [a trial of commissioning](../turbine-trials.md) against mock PLCs.

**Showed:** A restart two seconds after "Passed" latched `bad_sensor`, "pitch and its demand disagree", on one turbine of four. The plant's log had no line for it. A second restart worked.

**Cause:** The test's last step asks for fine blades while the device feathers them, and that disagreement took 3 s to be forgotten.

**Fix:** Once the switch has tripped, the sensors are compared with the device's own stop, as they are whenever the device is left alone. To clear the one comparison at the end would have left the rule for a stuck pitch with the same false evidence.

**Test:** `TheProofTest.LeavesNoAlarmBehindHoweverSoonTheTurbineIsRestarted`.

**Cost:** none
