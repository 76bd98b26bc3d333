# OFFICE-4: One gateway's restart while the plant is off ends a rising export ramp

**State:** fixed

**Found by:** an independent test of the clients and the operator's tools.

**Showed:** The limit was rising from 0.4 to 1.8 MW at 5 kW/s. The plant was stopped in order for 18 s, and near the end gateway 0 was restarted in order, while gateway 1 ran throughout. Gateway 0 then showed a target of 1.8 MW, and gateway 1 one of 0.5. 14 s after the plant's start the farm gave 1.79 MW where the ramp allowed 0.57. The limit itself held. But docs/export-limit.md lets a ramp end only when every gateway is lost or two orders conflict (T8, X6). It showed in 4 runs of 4, and not without the gateway's restart. No fix caused it: 3bddfc9d does the same, and that of [HISTORY-4](history-4.md) keeps the ramp only in each gateway's memory.

**Cause:** `ExportController::present_ramp` in src/gateway/link/export_controller.cpp takes the ramp as over at a gateway that has no `ramp_` and sees no allowance. `take_turn` lets gateway 0 act first, and its allowances make the other drop the ramp that it had kept under `awaits_plant_`.

**Fix:** The lack of an allowance ends a rise only once some turbine generates on its share. Until then any gateway works out from the order's cycle and rate how far it has come. A first attempt went on from the output even then, and so brought [NEW-352](new-352.md) back. A cold start of the whole farm still ends a ramp, which is the cost of [FARM-7](farm-7.md).

**Test:** `ExportControl.RampsOnAfterItsGatewayHasRestartedWhileThePlantWasOff`.

**Cost:** none
