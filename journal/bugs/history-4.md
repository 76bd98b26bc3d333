# HISTORY-4: An orderly restart of the plant ends a rising export ramp

**State:** fixed

**Found by:** an independent test of clients' records under faults.

**Showed:** The limit was rising from 0.4 to 1.8 MW at 5 kW/s. The plant was stopped in order for 16 s, while every gateway and host ran. 14 s after its start the farm gave 1.79 MW where the ramp allowed 0.56, with no export alarm. It showed in 3 runs of 3, and not after a stop of 5 s. The limit itself held, so X1 is kept to the letter. But docs/export-limit.md lets a ramp end only when every gateway is lost or two orders conflict. [FARM-7](farm-7.md) accepted the same for a cold start of the whole farm, and here no unit made one.

**Cause:** `ExportController::run_round` in src/gateway/link/export_controller.cpp drops `ramp_` whenever the gateway does not act, as when it measures under half of the turbines. `present_ramp` then reads the ramp from the lapsed allowances, and takes it as over once the units have forgotten those, after 14 s.

**Fix:** Once most units report that they have no samples, each gateway keeps the ramp until it sees an allowance again.

**Test:** `ExportControl.RampsOnAfterThePlantHasBeenOff`.

**Cost:** none
