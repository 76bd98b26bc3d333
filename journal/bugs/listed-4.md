# LISTED-4: A turbine runs on a frozen speed sensor

**State:** open, tried

**Found by:** a reading of the journal, and then a trace on real processes.

**Showed:** Curtailed to 0 in a calm, rising tide, 5 of 6 rotors ran on at 1.33 rad/s, shown as 1.20.

**Cause:** A healthy sensor may keep one value for minutes, so only other signals can show that it is frozen. In calm water none moved far enough.

**Fix:** Two more rules compare it with the mean flow and with the generator. In 450 frozen runs of ten minutes, those not found fell from 147 to 125, and those that oversped first from 9 to 8. Those not found stay within 0.11 rad/s above the reading. With no load, a gust can still outrun every passive rule. A test signal on the torque or pitch has not been tried. See [readings-and-stops](../readings-and-stops.md).

**Test:** `AFrozenSpeedIsFoundWithNoLoadInACalmRisingTide`. `BadReadings.DISABLED_AFrozenSpeedIsFoundBeforeAGustOverspeedsAnUnloadedRotor` shows the rest.

**Cost:** No more false stops in 360 simulated runs of an hour.
