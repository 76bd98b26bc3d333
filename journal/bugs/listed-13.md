# LISTED-13: Cycle numbers repeat if the plant loses its disk and the replicas' are empty or old

**State:** open, not reached

**Found by:** a review of the project's own record ([CYCLE-1](cycle-1.md), [resumption](../resumption.md)). It has been reproduced, as far as its test goes.

**Showed:** A turbine accepts a second command under a cycle's number, and the checker cannot judge the run. That breaks P1.

**Cause:** No disk that is left has the reserved cycles (src/core/clock/reserved_cycles.hpp).

**Fix:** None yet. To try: reserve cycles on empty disks too, and leap past what the gateways have seen.

**Test:** `tests/open_bugs/cluster/cycles_repeat_after_the_plant_and_hosts_lose_their_disks.py`.

**Cost:** none
