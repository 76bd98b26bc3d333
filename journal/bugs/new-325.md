# NEW-325: A call that was refused as too large, or for a bad escape in its path, was not in the audit trail

**State:** fixed

**Found by:** a tester of the clients.

**Showed:** An order of over 256 KiB got 413, and `DELETE /api/v1/accounts/demo%` got 400. Neither left an entry. That breaks C5, though nothing was changed.

**Cause:** Both were refused before the router had chosen a route.

**Fix:** The server tells the router of a request that is too large, and a path is decoded once its route is known. What is not HTTP still has no entry.

**Test:** `TwoGateways.AuditACallThatIsTooLargeOrWronglyEncoded`, and its script in `tests/bugs/cases.tsv`.

**Cost:** None.
