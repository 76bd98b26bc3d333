# DRIVE-5: A stop's recording misses its cause

**State:** fixed

**Found by:** an independent test of commissioning, with a simulated PLC.

**Showed:** A device sent 32767 as `gearbox_oil`. The trip came 3 s later, so all 201 rows were already bad, and they ended with the rotor at 69% of its speed. The CSV said 2147.48 degC, where the device had sent 3276.7.

**Cause:** A recording had only 100 cycles on each side of the stop. A value that is too large to be counted was clamped, and then shown as if it had been measured.

**Fix:** The recording also has one cycle in each of the 40 seconds before, and in each second after until the rotor rests. A clamped value is shown as null, with its bad quality. See [the journal](../longer-recordings.md).

**Test:** `BlackBoxTest.HasEachSecondFromLongBeforeAStopUntilTheRotorRests`, `EventExtraction.HasTheSecondsBeforeAStopAndItsRotorComingToRest` and `RecordedSignals.ShowNoNumberForAValueThatIsTooLargeToBeCounted`.

**Cost:** A recording has up to 301 rows instead of 201.
