# NEW-9: A keyed repeat of an unlock or an export limit undoes a later order

**State:** fixed

**Found by:** a developer who fixed or attacked another bug.

**Showed:** An unlock under an `Idempotency-Key` was saved, the holder locked again, and the repeat
under the same key removed that lock. A keyed order likewise lifted an export limit.

**Cause:** Both routes ignored the header, which the guide told clients to send with each change.

**Fix:** With that header an unlock needs `known_stops`, and an export limit needs `if_order`.
Without them the call is a 400 that says so.

**Test:** `MaintenanceLocks.AreNotRemovedUnderAKeyThatNamesNoStop`,
`ExportRoutesTest.TakesNoOrderUnderAKeyThatNamesNoOrder`.

**Cost:** Interface, for clients that sent a key there.

**Attacked:** `confirm-locks` ignores the header too: [NEW-17](new-17.md).
