# UNIT-4: With one host dead, another's reboot blocks its units, which then take no restart or lock

**State:** open, not reached

**Found by:** an independent test of replicas and the turbine's log.

**Showed:** Host 0 was dead, and host 1 was away for 4 s. Every turbine stayed `held`, refused `restart` and `lock`, and needed `force-cold-start`. docs/architecture.md says that one survivor can bring back both others.

**Cause:** After 256 cycles without a pair the turbine ends the run (src/core/actuator/sample_log.cpp), though the survivor is current. The survivor then sets its state aside, and gives no checkpoint.

**Fix:** None yet. To try: keep the run while a member follows it.

**Test:** `tests/open_bugs/unit/two_replicas_cannot_be_restarted_after_one_host_rebooted_while_another_is_dead.py`.

**Cost:** none
