# ANSWERS-2: A dead flow meter's last value is still given as live

**State:** fixed

**Found by:** an independent test of the fixes to the gateway and its clients.

**Showed:** 10 s after a PLC died, the gateway listed the flow as stale. OPC UA gave it as Good with a fresh time, and Modbus and the stream gave it too. With only the flow meter out of range, Modbus gave 2.37 m/s with Q = 1 and an age of 3 ms after 12 s, and history a flat line, while the water ran at 0.3 m/s. By M2 and M5 old data never looks live. It showed in 3 of 3 runs, and not with a sound meter. No fix caused it: that of [CLIENTS-4](clients-4.md) covers only the other four readings.

**Cause:** `ShownReadings` in src/gateway/link/shown_readings.hpp goes by the sample's `suspect` bits. For the laws' sake, `Instruments::read` in src/core/sensors/instruments.cpp keeps the last good flow, and never again sets its bit.

**Fix:** The gateway takes the flow's quality from the turbine's signals.

**Test:** `MonitoringOfSignals.HasNoFlowWhileItIsBadThoughTheSampleKeepsTheLastGoodOne`.

**Cost:** none
