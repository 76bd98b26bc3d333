# LOOP-2: A pitch that reads 1.1° to 2° high is called stuck in the second start

**State:** fixed

**Found by:** a sweep of sound devices in virtual time.

**Showed:** The turbine latched `pitch is stuck` in 60 of 60 runs that started, stopped and started again.

**Cause:** The law kept its demand within 1° of the reading, so with a larger error it could turn the blades only one way. The trim that made up for that was learnt only while the blades moved.

**Fix:** The law moves on from its own last demand, and the trim and the timing of the 1° lead are deleted. [The design](../pitch-loop.md).

**Test:** `WithEachDrive.APitchWithAnotherZeroLetsTheTurbineStartStopAndStartAgain` and `APitch.IsNotBlamedForASlowDriveOrAnotherZero`.

**Cost:** None known.
