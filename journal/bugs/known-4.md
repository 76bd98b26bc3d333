# KNOWN-4: An abandoned order applies when its gateway wakes

**State:** fixed

**Found by:** the audit.

**Showed:** A gateway hung for ten seconds with two orders unread. It then applied both, over newer
values.

**Cause:** The expiry was counted from when an order was read.

**Fix:** If the gateway has hung since an order arrived, and the order is older than a request may
be, it is not sent. A stop is, but without its values; under a key, only a bare stop is. Age alone
cannot decide, since calls that come in a row on one connection are dated by the one before them.

**Test:** `AHeldCall.*`.

**Cost:** After a hang of 0.1 s, one call of such a row may be refused needlessly.

**Attacked:** With a held `confirm-locks`, which applied late ([NEW-12](new-12.md)). A held keyed stop with values stops nothing, and says `unknown`.
