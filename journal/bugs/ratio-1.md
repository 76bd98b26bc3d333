# RATIO-1: A power meter that reads 20% high gets the speed blamed

**State:** open, tried

**Found by:** a lead from an independent test of real turbines, repeated in virtual time.

**Showed:** A sound rotor's power read 20% high. Its turbine latched `bad_sensor` in its first start, as `rotor_speed is stuck`. The stop is right, but by R3 it must name the bad input.

**Cause:** `SpeedEvidence::watch_level` finds the reading far below power over torque. That shows only that one of three inputs is wrong. The rule came with the fix of [READINGS-6](readings-6.md).

**Fix:** The plant's log now says that the power may read high, or the torque low, and to check all three. The latch still names the speed.

The inputs do not show which is wrong. A speed that reads 17% low, beside a flow meter that errs within what R4 allows, gives the same inputs, and is the fault that runs a rotor away. To try: a new kind of reason in the frames and the stores, which names all three. A latch now holds one rule and one input.

**Test:** `APowerThatReadsAFifthHigh.IsAmongWhatTheLogSaysToCheck`. `APowerThatReadsAFifthHigh.DISABLED_IsNamedByItsStop` shows the rest.

**Cost:** none
