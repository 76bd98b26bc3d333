# MOVES-10: A repeated drain says that a dead spare runs the replicas

**State:** fixed

**Found by:** an independent test of drains, spares and growth.

**Showed:** Five seconds after the spare died, `tidal drain 0` exited with 0 and "a spare runs its replicas". Every unit had two. By G15 the loss of another host then stops nothing.

**Cause:** `is_emptied` in src/gateway/link/drainer.cpp and `state_after_drain` ignore the spare's health.

**Fix:** A drain counts the evacuated replicas that are not reintegrated or cannot save, waits for them as for a move, and then says how many have failed on their spare. The host may still be stopped, since it runs none of them.

**Test:** `ADrain.DoesNotSayThatADeadSpareRunsTheReplicas`.

**Cost:** Such an answer takes 150 cycles.
