# SURVIVOR-5: A survivor whose disk fails in a move ignores a forced start

**State:** fixed

**Found by:** an independent reading of the fix of [UNIT-4](unit-4.md), and then a test in virtual time.

**Showed:** A replica's disk failed before it had saved a move. The other two died, and one came back. The unit was blocked as `replica_missing`, and a forced start did nothing.

**Cause:** In part the fix of UNIT-4. A survivor that has the last pair called itself not blocked, and so dropped the order to force. But it reports to its peers only once it has saved its hosts, or is forced. An older slip dropped that order too: from a heartbeat's arrival until the next wake, its sender counted as unheard, and a member that hears no peer is not blocked.

**Fix:** It calls itself not blocked only if it has saved its hosts, and a heartbeat leaves its sender audible.

**Test:** `AUnit.TakesAForcedStartThoughItsSurvivorCannotSaveTheLastMove`.

**Cost:** none
