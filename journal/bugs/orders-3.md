# ORDERS-3: The retry of `tidal unlock` or `tidal export-limit off` is a new order

**State:** fixed

**Found by:** the audit.

**Showed:** After 15 s without an answer the command asked the next gateway, and removed a lock or a
limit that had been saved meanwhile.

**Cause:** `Client::send` repeated any change, with nothing to tie it to its first attempt.

**Fix:** It goes to the next gateway only if it could not connect, or if the gateway declined the
call. Otherwise the outcome is unknown. Only a lock is sent a second time.

**Test:** `AClient.DoesNotRepeatAChangeWhoseAnswerIsLostAndCallsItUnknown`.

**Cost:** Availability: if a gateway dies during such a call, the user must look and repeat it.

**Attacked:** With a key in place of the command line. That repeat still removed a later lock: [NEW-9](new-9.md).
