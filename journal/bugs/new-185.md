# NEW-185: An orderly stop of a gateway leaves saved orders out of the audit trail

**State:** fixed

**Found by:** a tester of the clients.

**Showed:** A site's only gateway, whose syncs took 100 ms, was restarted eight times under load. Of 821 saved orders, 25 had no entry and 19 stayed `begun`.

**Cause:** The gateway ended once its connections were idle. An order does not wait for its entry's sync.

**Fix:** It also waits until its own entries in every ledger are on its disk, within the same 2 s.

**Test:** `Up.AGatewayThatIsToldToStopWaitsForItsAuditEntriesToBeSynced`.

**Cost:** A gateway takes a sync longer to stop, and 2 s if its disk fails.

**Attacked:** The bug's own script was run once on real processes at f6417a2f, and passed: all 741 saved orders were in the trail after eight orderly
stops. No variant was tried.
