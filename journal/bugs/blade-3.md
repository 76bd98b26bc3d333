# BLADE-3: A flow meter that averages costs a sound turbine up to a quarter of its power in swell

**State:** open, tried

**Found by:** an independent test of the recent fixes to real turbines, against a mock PLC.

**Showed:** A reference rotor ran in 2.6 m/s with a swell of 0.4 m/s and 10 s. Its flow meter averaged with a time constant of 10 s. Under an export limit of 445 kW the 10 s mean was 388 to 400 kW in three runs of three, which breaks X2. With no limit, in 2.4 m/s and a swell of 0.5 m/s, it gave 360 to 400 kW where 8b8857f3 gives 480. In 1.5 m/s a time constant of 3 s cost 10%. turbine-map.md admits only a slower rotor under a low limit. 8b8857f3 holds 443 kW, so the fix of [READINGS-6](readings-6.md) and [RESTRAINT-1](restraint-1.md) caused it.

**Cause:** By the code and a replay of the PLC's trace: each crest raises the flow scale in `ReckonedSpeed::calibrate_flow`, in src/core/sensors/reckoned_speed.cpp. In the trough the model is then at 110% of rated, and `SpeedEvidence::needed_pitch_pace` pitches the blades just when the flow is weakest. It does so even while a fully loaded generator agrees with the reading, since that only lowers the scale slowly.

**Fix:** That of [BLADE-2](blade-2.md). The first case gives 443 kW, and in virtual time an averaging meter costs at most 2.5% in five swells. What remains needs a power that is slow or smoothed too. While the load follows the swell, such a generator does not rule out an overspeed, and the loss is as before: 38% with 1 s of smoothing in 2.4 m/s. To believe it sooner let failed sensors overspeed ([reckoned-speed](../reckoned-speed.md#the-generator-overrules-the-model)). The fix that caused this stays, because the bugs that it ended were worse: a failed sensor took the rotor past its trip speed in 409 of 7,200 trials and not 58, up to 3.3 rad/s, and sound turbines broke their power limits. This only loses power.

**Test:** `AFlowMeterThatAverages.CostsNoPowerInSwell`. `AFlowMeterThatAverages.DISABLED_CostsNoPowerInSwellBesideASlowPowerMeter` shows the rest.

**Cost:** That of BLADE-2.
