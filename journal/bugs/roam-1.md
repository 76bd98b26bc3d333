# ROAM-1: A controller that loses its core in the middle of a wake waits for that core

**State:** open, not reached

**Found by:** `scenarios/slow-core.toml` with 60 turbines and `steal_percent = 100`.

**Showed:** While each unit lacked a replica, four turbines stopped and were released, after gaps of 5 to 11 cycles. That breaks P4. That was before the rescue was made faster. With 90% stolen, no gap was over one cycle.

**Cause:** A punctual controller is pinned to its home core, and `CoreRescue` moves only those that have overslept (src/site/supervisor/core_rescue.cpp).

**Fix:** None. To try: also move one whose wake has lasted two cycles. That helps against a thread of higher priority. If a hypervisor has taken the core, the kernel cannot move it, and would hold up the rescue.

**Test:** None yet. It shows only if the core is taken during a wake, which a drill cannot arrange.

**Cost:** none
