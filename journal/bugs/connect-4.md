# CONNECT-4: An unlock erases the reason and date of a lock that is decided after it

**State:** fixed

**Found by:** an independent test of the clients and connectors.

**Showed:** A holder's new lock was delayed by 0.1 s, while her old one was removed at the other gateway. The new lock and its record were saved, but both gateways listed it with no reason or date. That breaks B12.

**Cause:** An unlock ended every text of its holder, also that of a lock still on its way.

**Fix:** A lock's text is written again once its unit has answered, with the revision, and the answer waits for that copy. An unlock that has seen it was sent after the lock was decided.

**Test:** `ALocksReason.OutlivesAnUnlockThatWasDecidedBeforeTheLock`.

**Cost:** Two more entries and one more sync for each lock.
