# NEW-20: The records call a replica absent for ever, after a step that was never decided

**State:** fixed

**Found by:** a test that failed on a busy machine.

**Showed:** On a busy machine, `system.PromisesHoldThroughMaintenance` found "a drain was granted, with replicas [1]
unavailable". That replica had been in service throughout, and even led.

**Cause:** A leader records `absent` as it proposes it. A takeover replaced that step, so nobody ever recorded `present`.

**Fix:** When a replica learns a decision, it takes back what it has recorded and the unit has not decided (`MembershipLog`).
A leader that dies before its next decision cannot, and no decision rests on these records.

**Test:** `Roles.ALeaderTakesBackAnAbsenceThatWasNeverDecided`.

**Cost:** none

**Attacked:** In 300 runs of 25 short pauses and one-way cuts between replicas, each replica's last record said `present`.
