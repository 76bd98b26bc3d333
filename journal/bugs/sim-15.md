# SIM-15: The checker fails a run in which a turbine is retired at once

**State:** fixed

**Found by:** the audit.

**Showed:** Seed 7180270105003373 retires a turbine after 3 ms, and was said to lack evidence. A turbine that was added, and retired before its first command, broke P4.

**Cause:** An empty window counted as missing evidence. The window of an added turbine without a command began at time zero.

**Fix:** A retired turbine may have an empty window. An added one has that if it is retired within 6 s of its first sample or clock probe, without a command.

**Test:** `NoFalseAlarm.ForATurbineThatIsRetiredAsTheRunBegins`, `NoFalseAlarm.ForATurbineThatIsAddedAndRetiredBeforeItsFirstCommand`.

**Cost:** none

**Attacked:** A turbine was retired at 0, 3 ms, 20 ms and just before the end, and one was added and retired at once, in the
simulator. No promise was called broken, and no evidence missing.
