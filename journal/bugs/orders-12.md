# ORDERS-12: An operator can predict the id of another's stop or lock

**State:** fixed

**Found by:** the audit.

**Showed:** From two answers, one operator computed the next ids and used them first. Another's stop
and lock were then "saved" and not applied.

**Cause:** Ids came from SplitMix64, which one output inverts.

**Fix:** An id is a MAC of a counter, under a key that only the gateway and one replica hold. See
also [KNOWN-15](known-15.md).

**Test:** `Requests.HaveIdsThatDependOnASecret`.

**Cost:** None.

**Attacked:** The id of a keyed stop can still be worked out from a guessed key. From format 11 that id
alone gains nothing, but its receipt could be aimed at: [NEW-40](new-40.md).
