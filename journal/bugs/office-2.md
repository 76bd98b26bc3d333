# OFFICE-2: Turbines that give 8% less than the law assumes stay that far under the export limit

**State:** fixed

**Found by:** an independent test of the clients and the operator's tools, against a mock PLC.

**Showed:** Two real turbines gave 8% less power for their torque and speed than the shipped law assumes, as with a generator, converter and cable of 87% together. Their maps' `scale` stood for that, and passed `tidal-turbine check`. Free, they gave over a tenth more than a limit of 810 kW. Under it the 10 s mean stayed at 740 kW, or 8.6% under, with no fault. X2 allows 2%, and the changelog says that the limit holds at turbines that give more or less than their law assumes. It showed in 3 runs of 3, and at 3% less the mean was 0.5% under. At 10% less, limits of 800 and 700 kW were both missed by 10.6%. No fix caused it: 3bddfc9d does the same, and that of [SHIFT-2](shift-2.md) ends at 25 kW a turbine.

**Cause:** `unreckoned_loss_w` in src/gateway/link/export_allocator.cpp clamps the loss to `most_lost_of_rated`, which is 5%. Once the true loss is over that and the margin, `plan_for` takes a held turbine for `free`. `allocate` then counts none of its loss towards the trim, and the allowances add up to the target.

**Fix:** The allocator plans each turbine in the law's watts, which include its loss, so it no longer matters to the trim whether a turbine is held. It believes a loss of up to 5% of rated power plus 15% of the shaft's, and the part above the first grows by only 10 kW/s, since a slow meter shows one too. Only widening the bound left a cycle in which the turbines took turns at seeming free, 10% under the limit.

A larger loss cannot be made up from the readings. A sound turbine whose meter has lost one phase of three, and a turbine that really loses a third, give the same torque, speed and power in every cycle. So the site now declares its `efficiency` in `[ratings]`, which the laws and the allocator both use. A turbine that is over a fifth below what it declares is stopped, with its power and torque named ([RATIO-1](ratio-1.md)).

**Test:** `ExportControl.ReachesItsLimitThoughTurbinesLoseAThirdOfTheirPower` and `ExportControl.ReachesItsLimitThoughTurbinesLoseMuchMoreThanTheLawAssumes`. `ExportControl.MakesUpForNoLossThatOnlyAFaultyMeterCouldShow` and `DrawnFarm.StaysUnderItsLimitWhenLossyTurbinesAreLetGo` guard against an excess. `APower.IsNamedWithTheTorqueUnlessItFitsTheDeclaredEfficiency` guards the stop.

**Cost:** A meter that reads up to a fifth low is believed, where it was a twentieth at rated power. One efficiency holds for the whole site.
