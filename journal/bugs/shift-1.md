# SHIFT-1: A turbine that gives 3% more than the law assumes never gets a lower export limit

**State:** fixed

**Found by:** an independent test of plain use by operators and their programs.

**Showed:** Two real turbines behind Modbus PLCs held a limit of 900 kW. Their power read 3% above the shipped law's model, as with a generator of 97%; the maps' `scale` stood for that. A limit of 600 kW was saved, and 30 s after its ramp the 10 s mean was still 894 kW. Limits of 200 kW and of 0 also exited with 0 and showed `in_force`, and the farm stayed at 895 kW. `export_exceeded` is raised. This breaks X1, with no fault. It showed in 3 runs of 3 at 3%, and at one turbine of two in a run at 5%. With the law's own efficiency the farm followed each limit.

**Cause:** The shipped law turns a cap into torque by the fixed `Ratings::generator_efficiency` of 0.944, so such a turbine follows its cap, but over 2% above it. After ten rounds `ExportAllocator::allocate` in src/gateway/link/export_allocator.cpp takes it to ignore its cap, and `plan_for` makes it `Uptake::fixed`. `cut_to` never cuts a fixed turbine, so its old allowance is renewed for ever, and overrides its lower share.

**Fix:** The allowance of a turbine that seems to ignore its cap still follows the farm's error, down and up, by a tenth in each round.

**Test:** `ExportControl.KeepsToEachLimitThoughTurbinesGiveMoreOrLessThanTheLawAssumes`.

**Cost:** none
