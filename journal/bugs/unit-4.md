# UNIT-4: With one host dead, another's reboot blocks its units, which then take no restart or lock

**State:** fixed

**Found by:** an independent test of replicas and the turbine's log.

**Showed:** Host 0 was dead, and host 1 was away for 4 s. Every turbine stayed `held`, refused `restart` and `lock`, and needed `force-cold-start`. docs/architecture.md says that one survivor can bring back both others.

**Cause:** After 256 cycles without a pair the turbine ends the run (src/core/actuator/sample_log.cpp), though the survivor is current. The survivor then sets its state aside, and gives no checkpoint.

**Fix:** While a run has no base, the turbine's samples name its last pair. A member that has stepped so far has all that was confirmed, so the next base comes from it alone. [The design](../one-survivor.md). The plant must have been restarted with this build.

**Test:** `AUnit.TakesARestartOnceOneOfTwoDeadReplicasIsBackHoweverLongThatTakes` and `AUnit.DoesNotGoOnFromOneSurvivorThatHasMissedAPair`.

**Cost:** One more byte in each sample. A turbine's side that speaks only format 12 cannot name its last pair.
