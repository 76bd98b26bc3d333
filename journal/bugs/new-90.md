# NEW-90: An abandoned call makes a removed account again when its gateway wakes

**State:** fixed

**Found by:** a tester of the clients and connectors

**Showed:** A call to add an engineer waited in a paused gateway. The account was made and removed through another.
Once the first woke, that engineer could log in again.

**Cause:** That of [NEW-72](new-72.md).

**Fix:** That of NEW-72.

**Test:** `AHeldCall.ThatKeepsNoExpiryIsRefusedBeforeItsRouteSeesIt`.

**Cost:** none

**Attacked:** A call that lay unread in a paused gateway got a 503, with TLS too. But if the pause came while the call waited
behind four other passwords' hashes, the removed engineer's account was made again in 3 of 3 runs, and an old password replaced a
newer one (NEW-118).
