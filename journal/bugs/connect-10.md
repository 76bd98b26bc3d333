# CONNECT-10: One message that the pager refuses keeps every later alarm from it

**State:** fixed

**Found by:** an independent test of the clients and connectors.

**Showed:** The receiver answered one body with 400 for good. A second turbine's stop was not offered in 60 s, and by the code not for a week. `webhook test` was delivered meanwhile. That breaks A8.

**Cause:** src/gateway/shift/webhook.cpp composed nothing while a message was undelivered.

**Fix:** New alarms always become a message, which is tried at once. Those that have failed take turns at the retries.

**Test:** `TheWebhook.SendsNewAlarmsBesideAMessageThatIsRefusedForGood`.

**Cost:** A receiver's outage may end in several messages and not two, and they may come out of order.
