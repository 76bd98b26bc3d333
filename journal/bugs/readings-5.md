# READINGS-5: An upgrade kept down a plant with a 32-bit counter

**State:** fixed

**Found by:** an independent test of the fixes to sensors, locks and drivers, against a mock PLC.

**Showed:** A plant with a `uint32` input in kWh exited on the new build. With its range narrowed as advised, it exited again, since the site's config then differed.

**Cause:** This round's fix of [DEVICE-11](device-11.md) caused it. It refused maps that were in service, though a range changes only with the whole array stopped.

**Fix:** A plant only warns of a rounded input that has a unit. `init`, `doctor` and `check` still refuse it, and the advice names the site's config and the stop.

**Test:** `TurbineMap.ThatRoundsAMeasurementStillServesAPlantWithAWarning`.

**Cost:** A plant still refuses a map that would round an output, a `safe` value or a signal with no unit, since a device or law would act on a wrong word. The changelog has the upgrade step.
