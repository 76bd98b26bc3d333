# DEADLINE-4: An abandoned switch of law applies after 1.4 s, and undoes a later one

**State:** fixed

**Found by:** an independent test of the orders' deadline, on real processes.

**Showed:** A gateway's frames to the hosts were lost for 1.4 s. An engineer switched a law there, closed the connection, and ordered the first law at the other gateway. The link healed, and the abandoned law ran.

**Cause:** The sender was checked once, and the job then sent its order for 220 cycles. No fix of this round caused it: 3bddfc9d does the same. The fix of [WITNESS-2](witness-2.md) had missed it.

**Fix:** The job looks for its sender at every poll, and ends as `interrupted` once that has left. Moves and raises of the format are the same job. A drain is not: it must end in all of a host's units or in none, so it is finished.

**Test:** `ACallsDeadline.EndsASwitchOfLawWhoseSenderHasLeft`.

**Cost:** A switch, move or raise whose caller leaves may be done at only some units. The trail says `unknown`, and a repeat finishes it.
