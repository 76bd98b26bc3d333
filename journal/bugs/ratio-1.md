# RATIO-1: A power meter that reads 20% high gets the speed blamed

**State:** fixed

**Found by:** a lead from an independent test of real turbines, repeated in virtual time.

**Showed:** A sound rotor's power read 20% high. Its turbine latched `bad_sensor` in its first start, as `rotor_speed is stuck`. The stop is right, but by R3 it must name the bad input.

**Cause:** `SpeedEvidence::watch_level` finds the reading far below power over torque. That shows only that one of three inputs is wrong. The rule came with the fix of [READINGS-6](readings-6.md).

**Fix:** The speed is now proven by a second one, so the power is compared with torque times speed, and the stop says `power and torque disagree` ([two-speeds](../two-speeds.md)).

**Test:** `APower.IsNamedWithTheTorqueUnlessItFitsTheDeclaredEfficiency` and `APower.ThatReadsAFifthHighIsShownInTheLogWithWhatToCheck`.

**Cost:** A power that reads over a fifth low now stops its turbine too, unless `efficiency` says that it is true.
