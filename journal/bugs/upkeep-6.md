# UPKEEP-6: While an undrained host is off, the next drained host does not get its replicas back

**State:** fixed

**Found by:** an independent test of the fixes to the operator's tools.

**Showed:** Host 0 was drained to a spare, switched off, and undrained. Host 1 was then drained to a second spare. Its undrain exited with 1 after 17 s, and 2 of its 3 replicas stayed on the spare, also after a repeat. The answer pointed to the sound host's log, which showed nothing. That breaks G15. It showed in 5 of 5 runs, and not when host 0 stayed on. The fix of [MOVES-11](moves-11.md) caused it: in the earlier build host 1 gets its replicas back.

**Cause:** By reading, `unordered_move` in src/core/unit/reconfiguration.cpp wants the first evacuated index that `can_adopt` allows, and `can_move` always allows a replica's own move, though its host is unheard. So where host 0 has the lower index, its replica on the spare wants only its own return, and never agrees to host 1's.

**Fix:** A replica on a spare puts its own return first only if a peer wants it too.

**Test:** `Evacuation.EndsForOneHostWhileAnEarlierOneIsStillOff`.

**Cost:** none
