# ORDERS-22: An unlock removes the lock of a name with the same hash

**State:** fixed

**Found by:** the audit.

**Showed:** `finn.gray22` and `luke.watson98` both locked a turbine. Luke unlocked, and an order to
run was saved.

**Cause:** A unit knows a holder by 32 bits of a hash of the name.

**Fix:** An account whose name has the hash of an earlier account's holds its locks under its name
and the start of its id, like `luke.watson98#3fa2c1`. A name that an engineer gives is refused if it
collides with another that has locked the turbine.

**Test:** `MaintenanceLocks.AreNotSharedByNamesWithTheSameHash`.

**Cost:** `GET /session` has a new field, `holder`.

**Attacked:** Broke when the two accounts were made at gateways that were apart. An account that is
made while a gateway is out of touch now always adds its id
(`MaintenanceLocks.AreNotSharedByNamesWithTheSameHashThatWereGivenWhileGatewaysWereApart`). A
gateway takes up to a second to notice that, so names are now claimed first ([NEW-45](new-45.md)).
