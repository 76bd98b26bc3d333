# ACCESS-14: An operator removes the lock of another caller with the same name

**State:** fixed

**Found by:** the audit.

**Showed:** A program's token removed a lock placed with the site token. A new account removed the
lock of a removed engineer whose name it had.

**Cause:** Holders were compared by name alone.

**Fix:** A token made with the site token holds its locks as `token NAME`. An account that reuses a
name holds them as in [ORDERS-22](orders-22.md).

**Test:** `MaintenanceLocks.AreNotInheritedByANewAccountOrAProgramsToken`.

**Cost:** A lock that such a caller took before the upgrade needs an engineer to remove it.

**Attacked:** Broke for two tokens of one name, both made with the site token. Each now holds as
`token NAME#3fa2c1`, so a token cannot remove the lock of one that it replaced
(`MaintenanceLocks.AreNotSharedByProgramsWhoseTokensHaveTheSameName`). A name used three times, and
its accounts' tokens, inherited nothing.
