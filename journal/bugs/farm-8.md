# FARM-8: Lifting derates breaks both bounds of the export limit

**State:** open, tried

**Showed:** With no fault, the 10 s mean was up to 2.3% over the limit and 2.5% under it.

**Cause:** The allocator moved all turbines to one level at once, and trusted that they shed as fast as others
rise. The pacing that was added left out one or two rising turbines.

**Fix:** A new allocator. Counting each turbine at its allowance or its output, whichever is more, it promises
at most 2% more than the aim. Free room is given out at once, but power moves between turbines by at most 0.8%
of the limit at a time. `tidal check` now fails a run that was over the limit.

**Test:** `DrawnFarm.KeepsWithinBothBoundsWhenTurbinesAreLetGo` draws sizes, limits and seeds; also
`ExportLimit.FailsTheCheckIfItWasExceeded`. No constant was tuned after the first try. In the model, 2,500
further drawn runs (lifts, starts, storms and failing gateways) were at most 0.14% over. Of those, 23 of the
500 lifts were more than 2% under, by up to 13%. In those that were traced the farm had been far below its
limit, and the turbines rose at their full 150 kW/s. No allocator can mend that, nor the dip when most of the
output goes at once. With `power_ramp_kw_s` from 10 to 70, 2 of 300 were over: one by 0.05% more than is
allowed, and one while its turbine was still coming down at its own rate.

**Open:** The reported runs now keep both bounds, but those two cases do not. With `power_ramp_kw_s` at 10,
three turbines were 530% over a limit of 75 kW, 30 s after its ramp:
`tests/bugs/farm/repro/limit_exceeded_with_a_slow_power_ramp.py`. The dip is shown by
`tests/bugs/farm/repro/limit_missed_when_a_farm_far_below_it_is_let_go.sh`. Both need the control law to
follow an export cap faster than its own ramp, which is a new law. A gateway cannot do it.

**Cost:** Turbines that are let go take some tens of seconds to come level with the others.

**Attacked:** The slow ramp and the dip were reproduced against the first bounds, so the bug is open again.
