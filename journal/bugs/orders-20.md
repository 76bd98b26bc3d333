# ORDERS-20: A key is applied twice within seconds, after one wall clock was an hour out

**State:** fixed

**Found by:** the audit.

**Showed:** A gateway whose clock was ahead deleted the other's claims at once, and applied a repeat
after its restart.

**Cause:** An entry expired by its writer's wall clock, and was dropped by its holder's.

**Fix:** No entry is dropped until this gateway has had it on disk for the ledger's grace, by the
steady clock. For keys that is their whole lifetime.

**Test:** `BareLedgers.KeepAnEntryForItsLifetimeThoughItsWritersClockWasBehind`.

**Cost:** Expired sessions stay in the file for a week. The file's format is unchanged.

**Attacked:** Both wall clocks two days further ahead at each of three restarts, 50 minutes apart.
Every repeat got the first answer.
