# LISTED-68: The documents disagree with each other

**State:** fixed

**Found by:** a review of the project's own record ([docs/shift.md](../../docs/shift.md), [docs/api.md](../../docs/api.md), [docs/records.md](../../docs/records.md), [CHANGELOG.md](../../CHANGELOG.md)). It is confirmed in the code.

**Showed:** `saved` is "on three disks", or on two and a gateway's. A gateway "never brings a removed lock back", but see [HOLD-4](hold-4.md). Records outlast a hung disk for 5 s, or for 40. That breaks T8.

**Cause:** Each was changed in one place only.

**Fix:** The shift's page has the API's meaning of `saved`. Records outlast a hung disk for some 40 s, as the backlog of eight rings gives. The changelog says that no gateway brings a lock back by itself, and the README that a stop may ride through.

**Test:** none: it is a fault of wording.

**Cost:** none
