# SPAR-2: A turbine whose blades feather to 88° is never parked, and has its brake released in a storm

**State:** fixed

**Found by:** an independent test of real turbines, against a mock PLC.

**Showed:** A turbine's pitch read 88° at full feather. turbine-map.md allows an end 5° short, and `tidal-turbine check` passes it. It stood braked in 3.5 m/s, which is above the cut-out. After `tidal restart` its brake was released, and stayed off. 10 s after an order to stop the state was still `stopping`, and not `switched_off`. It showed in three runs of three, and not with 90°. In another run, blades with a true end stop at 88° generated normally. After a storm's cut-out that rotor idled at 0.08 rad/s with no brake, as `stopping`, while its neighbours were `parked` and braked. That breaks S4 and R2.

**Cause:** `next_mode` in src/core/control/pitch_and_brake_law.cpp parks only at a pitch of 89° or more, and only `Mode::parked` sets the brake. `SensorMonitor` and `Handover` take 85° for feathered. A library's limiter is the same law.

**Fix:** From format 13 the law parks from 85°, as the turbine's side does. In format 12 it must step as 3bddfc9d does. No fix of this round caused it.

**Test:** `BladesThatStopShortOfFeather.AreParkedInAStorm`. The hash in `Determinism.AnHourOfAbuseGivesTheSameBitsInEveryBuild`, which is of format 13, changed with it. g++ and clang++ give the new one, optimized or not, and this fix alone accounts for it.

**Cost:** The brake of a rotor at rest is set up to 0.4 s sooner.
