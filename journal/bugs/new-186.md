# NEW-186: The farm's history counts unheard turbines as zero power

**State:** fixed

**Found by:** a tester of the clients.

**Showed:** A gateway heard half of the units for 6 s, while all ran on. Its history had half of the farm's power for that time, and no gap.

**Cause:** The totals were left out only if no turbine at all was measured.

**Fix:** They are left out while any turbine is unheard. One whose unit is heard, and gets no samples, has stopped and still counts as zero.

**Test:** `EventExtraction.HasNoTotalsWhileATurbineIsUnheard`.

**Cost:** The farm's plot has a gap for as long as all three hosts of any unit are away. Each turbine's own plot is as before.

**Attacked:** The bug's own script was run once on real processes at f6417a2f, and passed: the seconds in which half the units were unheard are null.
No variant was tried.
