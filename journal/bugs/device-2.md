# DEVICE-2: Restarted soon after a speed wire broke, a turbine never stopped again

**State:** fixed

**Found by:** an independent test of real turbines against a mock PLC.

**Showed:** `tidal restart` 2 s after the stop drove the rotor to 2.96 rad/s, twice its trip speed.

**Cause:** The zero passed for good once its alarm had drained, and the stuck rule needed 45° of travel that the blades no longer had.

**Fix:** A speed that jumped to rest stays bad until the blades are idle. No rotor is taken over on a reading of rest below 45°, and the rule of [DEVICE-1](device-1.md) needs no travel.

**Test:** `EachFailure.SurvivesARestartEveryTwoSecondsAndThenALock` and `AWireThatBreaksWhileThePlantIsDownStartsNoRunaway` in `tests/actuator/bad_readings_test.cpp`.

**Cost:** After such a stop, a restart takes effect only once the blades have passed 75°.
