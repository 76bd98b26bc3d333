# NEW-181: A new account shares the idempotency keys of a removed one with its name

**State:** fixed

**Found by:** a tester of the clients and connectors.

**Showed:** An account stopped a turbine under the key "1", and was removed. A new account of that name used the same key, and its stop was
answered `saved` from the first's record while the turbine ran. This was left of [NEW-128](new-128.md).

**Cause:** A key belonged to the account's name.

**Fix:** If another account may have had that name, as for its locks, the key belongs to the account's id.

**Test:** `IdempotencyKeys.OfARemovedAccountAreNotThoseOfANewOneWithItsName`, and
`tests/bugs/promises/repro/new_account_gets_the_keys_of_a_removed_one.py`.

**Cost:** In an upgrade, such an account's keys are treated as in [NEW-160](new-160.md).
