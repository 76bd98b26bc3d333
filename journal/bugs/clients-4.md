# CLIENTS-4: Modbus and OPC UA give a dead device's readings as live

**State:** fixed

**Found by:** an independent test of the command line, HTTP, Modbus and OPC UA.

**Showed:** The gateway listed the speed as 20 s old. Modbus gave it with Q = 1 and an age of 7 ms, OPC UA as Good, and history as a flat line. By M2 and M5 old data never looks live.

**Cause:** Modbus, the stream, history and the metrics asked only whether the sample was fresh. A sample also keeps the last good flow without marking it.

**Fix:** They take their readings from `ShownReadings`, which has none for a bad input. The flow's quality comes from the turbine's signals. Modbus gives Q = 0, and still gives the stop's cause. The status keeps the last figures, as docs/signals.md says. The farm's total leaves a bad power out, and its history has a gap while such a turbine runs.

**Test:** `TheShownPower.IsUnknownLikeAnyBadReadingWhileTheTurbineRuns`, `ModbusDevice.CallsABlockWithABadReadingInvalidButSaysWhyItStopped` and `MonitoringOfSignals.HasNoFlowWhileItIsBadThoughTheSampleKeepsTheLastGoodOne`.

**Cost:** A Modbus block and a point of history each have one quality, so one bad input hides the good ones there too.
