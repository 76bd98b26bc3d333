# DEVICE-11: A 32-bit word was rounded to tens

**State:** fixed

**Found by:** an independent test of real turbines against a mock PLC.

**Showed:** A control word with `safe = 6` was written as 10, and a status word of 4 was shown as 0.

**Cause:** A signal travels as 32 signed bits, in steps that follow from its range. Nothing compared those with the register's.

**Fix:** A map is refused if that would round an integer register, a signal with no unit, or a `safe` value. A plant itself only warns of a rounded input that has a unit: [READINGS-5](readings-5.md).

**Test:** `TurbineMap.RefusesASignalThatWouldBeRounded`.

**Cost:** Such a map must be changed before its plant is restarted.
