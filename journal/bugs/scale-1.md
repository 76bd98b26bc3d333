# SCALE-1: The outside audit breaks P4 with 400 turbines

**State:** fixed

**Found by:** independent drills and audits at full size, on a 32-core VM.

**Showed:** `tests/system/promises_test.py --seed 951101 --turbines 400 --hosts 40 --seconds 50 --mix single` found 928 gaps of over two cycles, with 1.5% of the CPU withheld and every stall excused. Of eight audits of 48 turbines on four cores each, six broke P4 or P18, at the highest turbines.

**Cause:** An audit runs forty supervisors on one machine. Each chose the first of the lanes' cores as its fallback, and took it for empty, as it knows only its own lanes. So each stall sent another lane there. In a later audit with 586 long gaps, up to 31 lanes were late on that core within half a second, and it had 7,195 of the wakes that were over 8 ms late. No other had 200. The lanes there shed their highest turbines.

**Fix:** A lane's fallback is counted from its home core, at a distance that differs for the lanes of one core. Relief cores are taken in turn too. With injected stalls, an audit of 60 turbines on four cores broke P4 twice and P18 17 times before, and neither after. One of 250 on 20 cores held ([stalls-and-shedding](../stalls-and-shedding.md)). Three audits of 400 turbines have [held since](../promise-check-runs.md#400-turbines-at-55a7e42a), one of them with seed 951101.

**Test:** `CorePlan.HostsThatShareAllOfAMachineDoNotAllFallBackToOneCore`.

**Cost:** none
