# READINGS-6: A speed that fails to just above rest lets the rotor run away

**State:** fixed

**Found by:** an independent test of the fixes to sensors, locks and drivers, against a mock PLC.

**Showed:** With `update_ms = 200`, a reading fell from 1.08 to 0.12 rad/s. The rotor reached 1.84 rad/s, and was never stopped.

**Cause:** No fix of this round caused it. Every rule judged the reading, and a slow sensor's fall takes three updates to disprove. Meanwhile the law dropped the load.

**Fix:** The turbine's side compares two speeds, and no longer reckons one or restrains the rotor ([two-speeds](../two-speeds.md)). Reckoning had left 197 overspeeds in about 10,000 failures, because a slow drift gives the very inputs of a sound turbine whose flow meter is wrong. There are now none in 12,000.

**Test:** `AnyDeviceWithinTheContract.IsNotOverspedByAFailureOfItsFirstSpeed` and `APowerThatIsComputedFromTheSpeed.LetsNoSlowDriftStartARunaway`.

**Cost:** Every real turbine needs a second speed, an overspeed switch and a proof test.
