# KNOWN-2, CORE-8, ORDERS-13: `if_revision` undoes a stop once revision numbers have gone back

**State:** fixed

**Found by:** the audit.

**Showed:** An operator saw a revision that a power cut or older disks then lost. A stop was saved
under the same number or a lower one, and the operator's order to run overwrote it.

**Cause:** The unit compared bare numbers, and the gateway waived the known stops for any order with
`if_revision`.

**Fix:** Each cold start draws an id for its generation. A revision of another generation, or of
none, counts for nothing ([NEW-37](new-37.md)). Answers and the status show `generation`, and orders take `if_generation`. The gateway
waives the known stops only for a unit in format 11.

**Test:** `OrdersToRun.ThatAreRetriesRelyOnTheirRevisionOnlyIfTheUnitTellsGenerationsApart`,
`IdempotencyKeys.ARevisionGoesToTheUnitWithItsGenerationWhichTheAnswerGives`,
`RequestConditions.ARevisionNumberThatMayHaveBeenUsedTwiceCountsOnlyWithItsGeneration`.

**Cost:** Format 11. After a cold start, or without `if_generation`, `if_revision` can conflict
needlessly, and the answer then says so.

**Attacked:** After a power cut a bare `if_revision` was refused, even a right one. After the loss of every disk it undid a stop, which is fixed: [NEW-15](new-15.md).
