# LISTED-30: A replica that spins while its mailbox says asleep holds its core

**State:** fixed

**Found by:** a review of the project's own record ([communication-controller](../communication-controller.md)). Its test reproduced it.

**Showed:** The other replicas on that core wait. A stopped supervisor guards nothing either. That breaks P20.

**Cause:** src/site/supervisor/lane_guardian.cpp believed the mailbox.

**Fix:** Once a lane has had no turn for three slots, the guardian reads its replicas' CPU times, and demotes one that has taken half of that wait. With no supervisor, the kernel kills a replica that runs in real time for 25 cycles, and at least 250 ms, without sleeping (`RLIMIT_RTTIME`).

**Test:** `ACycleThread.ThatSpinsDropsBelowAllOthersUntilItHasBeenModerateForAWhile` and `ARealTimeThread.ThatNeverSleepsIsKilledWithNoSupervisor`.

**Cost:** A system call or two for each replica of a stalled lane, at growing intervals.
