# OFFICE-6: With no gateway, turbines that give 3% more than the law assumes exceed the export limit

**State:** fixed

**Found by:** an independent test of the clients and the operator's tools, against a mock PLC.

**Showed:** Two real turbines' power read 3% above the shipped law's model, as with a generator of 97%; the maps' `scale` stood for that. They held a limit of 800 kW at 796 kW. The only gateway was then stopped, and from 20 s later the 10 s mean was 816 kW, or 2% over, with nothing left to raise an alarm. By X3 each turbine keeps to its share with no gateway, X1 allows 0.5%, and the changelog says that the limit holds at such turbines. It showed in 3 runs of 3, and with the law's own efficiency the mean was 792 kW. No fix caused it: 3bddfc9d does the same, and that of [SHIFT-1](shift-1.md) lives in the gateway.

**Cause:** The shipped law turns its ceiling into torque by the fixed `Ratings::generator_efficiency` of 0.944 (`watts_per_torque_and_speed`, in src/core/control/pitch_and_brake_law.cpp), and does not correct that by the measured power. src/core/law/library_law.cpp does the same. `share_of` in src/gateway/link/export_order.cpp leaves only 0.5% for the difference, and the efficiency cannot be configured. By reading, a turbine's own power limit is exceeded likewise.

**Fix:** From format 13 the shipped laws and a library's limiter learn from the meter how much more the turbine gives than its commanded torque should, and lower the torque by that (src/core/control/power_surplus.hpp). That holds for a turbine's own power limit too. [The design entry](../power-surplus.md) has the options.

**Test:** `ExportControl.StaysUnderItsLimitWithNoGatewayThoughTurbinesGiveMoreThanTheLawAssumes` and `LibraryLaw.HoldsAnEfficientTurbineToItsLimitAsTheShippedLawDoes`.

**Cost:** It acts only after `raise-format`. A new law learns anew, by 2% a second. A meter that reads high costs that much power at a ceiling.
