# NEW-90: An abandoned call makes a removed account again when its gateway wakes

**State:** fixed

**Found by:** a tester of the clients and connectors

**Showed:** A call to add an engineer waited in a paused gateway. The account was made and removed through another.
Once the first woke, that engineer could log in again.

**Cause:** That of [NEW-72](new-72.md).

**Fix:** That of NEW-72.

**Test:** `AHeldCall.ThatKeepsNoExpiryIsRefusedBeforeItsRouteSeesIt`.

**Cost:** none
