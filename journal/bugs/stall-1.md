# STALL-1: Blades that stall get a sound speed blamed under a low speed limit

**State:** fixed

**Found by:** the trials of [the reckoned speed](../reckoned-speed.md#the-meters-lag-and-a-first-ceiling), in virtual time only.

**Showed:** Under a speed limit of 0.43 rad/s the law held a rotor in stall, with the blades near fine pitch. After 10 s it latched `rotor_speed is stuck`. Three of 300 sound runs with such blades stopped so, one of them in whole rpm. That breaks R4.

**Cause:** The model has no stall, and puts that rotor above rated speed. `is_plausible` in src/core/sensors/reckoned_speed.cpp then disbelieves the generator, and `SpeedEvidence::watch_level` finds the reading far below the model. Those rules came with the fixes of [READINGS-6](readings-6.md) and [KEEL-2](keel-2.md).

**Fix:** The turbine's side compares two speeds, and no longer reckons one or restrains the rotor ([two-speeds](../two-speeds.md)).

**Test:** `BladesThatStall.GetNoSpeedBlamedUnderTheLowestSpeedLimit`.

**Cost:** Every real turbine needs a second speed, an overspeed switch and a proof test.
