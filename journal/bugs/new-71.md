# NEW-71: A repeat under the same idempotency key locks a turbine again, or promotes an account again

**State:** fixed

**Found by:** a tester of the clients and connectors

**Showed:** A lock, a change of role and a logbook entry each applied twice under one key.

**Cause:** Only orders, unlocks and export limits looked at the header. Every other route ignored it.

**Fix:** The router refuses the header with a 400 on any change, unless its route says that it guards against
repeats or that they do no harm.

**Test:** `IdempotencyKeys.AreRefusedByAChangeThatWouldApplyAgain`.

**Cost:** Interface. A client that sends the header with every call must leave it out of these, a lock among
them.

**Attacked:** A drain, a move, a format, a law switch, a token, a forced cold start, a lock, and an unlock and an export limit
without their conditions each answered the header with a 400. Beside the fix, tokens that were made with the site token turned out
to share their keys (NEW-128), and the OPC UA bridge's own repeat of a lock can apply twice (NEW-132).
