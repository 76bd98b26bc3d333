# READINGS-4: A rotor that its PLC stopped during an outage got its sensor blamed

**State:** fixed

**Found by:** an independent test of the fixes to sensors, locks and drivers, against a mock PLC.

**Showed:** With `stale_after_ms = 6000`, an outage of 3.9 s latched "rotor_speed is jumping".

**Cause:** This round's fix of [DEVICE-1](device-1.md) caused it. It took any rest after turning for a fall, even one that nobody had watched.

**Fix:** Once the speed is a second old, the rotor is no longer known to have been turning. Judging the load only at the fall was rejected: it would pass a wire that breaks at full load.

**Test:** `OrdinaryReadings.IncludeARotorThatItsDeviceStoppedDuringAnOutage`.

**Cost:** A wire that breaks during such an outage is found as stuck, after 1.3 s.
