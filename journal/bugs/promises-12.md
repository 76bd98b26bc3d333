# PROMISES-12: Orders stay `begun` in the audit trail although their gateway lived and answered

**State:** fixed

**Found by:** the audit.

**Showed:** Calls that were under way when a damaged `audit.db` was replaced never got their
outcome.

**Cause:** The result went into the new log, and rows were joined by tick and log.

**Fix:** A result in a later log names its event's log, and a search looks for it when an entry is
still `begun`.

**Test:** `TwoGateways.KeepTheOutcomeOfACallDuringWhichTheTrailWasReplaced`.

**Cost:** An older build still shows such an entry as `begun`.

**Attacked:** With real processes, one or both gateways started with a damaged trail while 1,200 orders, locks and logbook entries
went through both. No entry stayed begun at either gateway.
