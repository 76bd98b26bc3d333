# MENDED-7: A drain moves its replicas to a drained spare, and one failure then stops the farm

**State:** fixed

**Found by:** an independent test of the fixes to tools and access.

**Showed:** `drain 3`, of an idle spare, and `drain 0` exited with 0, and host 0's replicas went to spare 3. With both stopped, the death of host 1 stopped every turbine, against G15.

**Cause:** Units choose among all the spares that they hear, and know nothing of an idle one's drain. Release 3bddfc9d has this too. The fixes of MOVES-3 and MOVES-4 did not cause it, but left it out.

**Fix:** As [MOVES-4](moves-4.md). Every unit keeps a spare's drain, so it takes no second drain, and never chooses that spare.

**Test:** `ASpare.ThatIsDrainedGetsNoReplicaThoughEveryGatewayIsDead` and `ASpare.IsNeverDrainedAlongWithAHostThatWouldMoveThere`.

**Cost:** A drained spare takes over from no dead host, even while it runs. It acts only once the format is 13.
