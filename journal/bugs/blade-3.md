# BLADE-3: A flow meter that averages costs a sound turbine up to a quarter of its power in swell

**State:** fixed

**Found by:** an independent test of the recent fixes to real turbines, against a mock PLC.

**Showed:** A reference rotor ran in 2.6 m/s with a swell of 0.4 m/s and 10 s. Its flow meter averaged with a time constant of 10 s. Under an export limit of 445 kW the 10 s mean was 388 to 400 kW in three runs of three, which breaks X2. With no limit, in 2.4 m/s and a swell of 0.5 m/s, it gave 360 to 400 kW where 8b8857f3 gives 480. In 1.5 m/s a time constant of 3 s cost 10%. turbine-map.md admits only a slower rotor under a low limit. 8b8857f3 holds 443 kW, so the fix of [READINGS-6](readings-6.md) and [RESTRAINT-1](restraint-1.md) caused it.

**Cause:** By the code and a replay of the PLC's trace: each crest raises the flow scale in `ReckonedSpeed::calibrate_flow`, in src/core/sensors/reckoned_speed.cpp. In the trough the model is then at 110% of rated, and `SpeedEvidence::needed_pitch_pace` pitches the blades just when the flow is weakest. It does so even while a fully loaded generator agrees with the reading, since that only lowers the scale slowly.

**Fix:** That of [BLADE-2](blade-2.md) ended the first case, but left a loss of up to 43% beside a slow or smoothed power. Now `RotorFlow` learns the meter's lag from the rotor's balance of torques, and makes up for it, so that the model is right in the trough ([reckoned-speed](../reckoned-speed.md#the-meters-lag-and-a-first-ceiling)). In twelve pairs of a swell and such a power meter, an averaging flow meter costs at most 2% once its lag is learnt, which takes about half a minute from the service's start. Failed sensors beside such a meter overspeed less than half as often.

**Test:** `AFlowMeterThatAverages.CostsNoPowerInSwell`, `AFlowMeterThatAverages.CostsNoPowerInSwellBesideASlowPowerMeter`, `AFlowMeterThatAverages.CostsNoPowerInSwellBesideASmoothedPower` and `AFlowMeterThatAverages.LetsNoFailedSpeedStartARunawayInSwell`.

**Cost:** That of BLADE-2.
