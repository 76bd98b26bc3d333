# SURVIVOR-4: A restart from before an outage starts the turbine after it, though a stop was given meanwhile

**State:** fixed

**Found by:** an independent test of the fix of [UNIT-4](unit-4.md).

**Showed:** Two hosts lost power while latched turbines were being restarted. A restart was answered `unknown`, and its turbine went on showing `safe_stop`. The operator then gave a stop, which was refused as `no_majority` since the turbine was latched. So was a lock. Twelve seconds later the hosts were back, and the turbine started by itself. Nothing bounds that time. By O9 a stop is turned away so only where a latch keeps the turbine stopped, and by O4 a change expires in 45 cycles. It showed in five runs of five, at one or two turbines of twelve, and at six with `horizon_cycles = 3`. It did not if the hosts died before the first restart. The fix of UNIT-4 brought it to hosts that reboot: the build before held in three runs of three, since its cold start dropped the restart. If the hosts are only paused, that build shows it too.

**Cause:** The survivor has stepped the entry that holds the restart, which no pair has confirmed. `BaseSearch::start_warm` in src/core/unit/base_search.cpp makes that state the base, however old it is, and the first pair releases the latch. With deputies a restart also waits three cycles for its start, even once it is saved. Meanwhile the gateway (src/gateway/link/gateway.cpp) refuses a stop for a latched turbine without a majority, as if no restart could be pending.

**Fix:** The turbine does not honour a restart that comes with its first pair after an outage of over 16 cycles, or after its own start. It gives the stop a new name, with the same cause. The plant must have been restarted with this build, as for [UNIT-4](unit-4.md).

**Test:** `AUnit.LeavesItsTurbineStoppedIfAnOutageHasHeldUpTheRestart`.

**Cost:** Such a restart must be given again, and the stop is shown and recorded as a new one. The checker judges it once, under its first name. It first judged the new name too, and so accused four of CI's seeds falsely.
