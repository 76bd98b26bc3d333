# FARM-10: One gateway's wrong clock stops safe stops from being paged

**State:** fixed

**Found by:** the audit.

**Showed:** With one gateway 30 days behind, a safe stop was never sent, and the webhook said that
nothing waited.

**Cause:** The webhook told new alarms and messages from old ones by their dates.

**Fix:** An alarm is new until the ledger says that it was handled. Turning the webhook on marks the
alarms that are there. A message is dropped by the stamp of a later "off", or after a week on the
steady clock. A date still counts only for an alarm that has both ended and been acknowledged.

**Test:** `TheWebhook.SendsAStopWhateverTheWallClocksSay`.

**Cost:** Marks are kept for 104 days, not 14. After the upgrade, old alarms that are still current
and have no mark are sent once, in one message.

**Attacked:** Three real gateways, with one or two clocks stepped by 400 days either way or 4,000 back, and
restarts between. Each of five stops was sent once.
