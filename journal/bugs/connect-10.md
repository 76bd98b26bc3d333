# CONNECT-10: One message that the pager refuses keeps every later alarm from it

**State:** open, not reached

**Found by:** an independent test of the clients and connectors.

**Showed:** The receiver answered one body with 400 for good. A second turbine's stop was not offered in 60 s, and by the code not for a week. `webhook test` was delivered meanwhile. That breaks A8.

**Cause:** src/gateway/shift/webhook.cpp composes nothing while a message is undelivered.

**Fix:** None yet. To try: send new alarms beside a message that is being retried.

**Test:** `tests/open_bugs/record/one_refused_webhook_message_blocks_all_later_alarms.py`.

**Cost:** none
