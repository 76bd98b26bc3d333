# OFFICE-3: While a turbine is silent, an export order can make a falling ramp skip that turbine's whole share

**State:** fixed

**Found by:** an independent test of the clients and the operator's tools.

**Showed:** Of six turbines, one had its plant switched off. A program passed on a grid limit of about 600 kW, with a ramp of 5 kW/s from 2.4 MW. At about one order in fifteen the target fell by over 400 kW at once, and the output followed. With three orders a second, most runs ended the six-minute ramp within 30 s. docs/export-limit.md says that later changes keep the rate (T8). It showed in 10 runs of 10 that were set up, and not with every plant running. No fix caused it: 3bddfc9d does the same, and that of [SHIFT-3](shift-3.md) covers only a farm that is wholly measured.

**Cause:** `ExportController::present_ramp` in src/gateway/link/export_controller.cpp starts the ramp if a round comes before the order is saved. It gives `ramp_start_w` only `output_of(turbines)`, where `order_for` adds `silent_w` and the bounds of bad readings. So the farm seems over 2% under its target, and the ramp starts from the measured output. The allocator then takes the silent turbine's share off that again.

**Fix:** Both places start a ramp from `most_output_w`, which counts silent turbines and bad readings as the allocator does.

**Test:** `ExportControl.KeepsTheRateOfAFallingRampThroughOrdersWhileATurbineIsSilent`.

**Cost:** none
