# NEW-176: New turbines that wait for a lost export order start after a short stall, and the farm gives twice its limit

**State:** fixed

**Found by:** a tester of the core.

**Showed:** The gateways lost an order of 400 kW, and the farm grew from two turbines to four. After their plant had stalled for 0.3 s,
the new two got the old turbines' share and started: 796 kW. This was left of [NEW-24](new-24.md).

**Cause:** A unit that does not decide does not show that it waits, and was taken for one that runs.

**Fix:** A share is passed on to an added unit without one only while that is seen to decide, and not to wait.

**Test:** `ExportLimitOfAGrowingFarm.GivesANewTurbineNoOthersShareWhileItsUnitDoesNotDecide`, and
`tests/bugs/promises/repro/waiting_turbines_start_over_the_limit_after_a_stall.py`.

**Cost:** None.
