# ANSWERS-3: New alarms lengthen the webhook's back-off, so a short outage delays them by minutes

**State:** open, not reached

**Found by:** an independent test of the fixes to the gateway and its clients.

**Showed:** The pager answered 503 for 34 s, in which five turbines latched stops, 6 s apart. The first page came at 190 s, and one more alarm would have made the pause 5 minutes. With the five stops together it came at 41 s. That keeps to the manual's "at least every 5 minutes", but A8's alarms wait longest when they are most. It showed in 2 of 2 runs. The fix of [CONNECT-10](connect-10.md) caused it: the build before pages at 42 s.

**Cause:** `Webhook::advance` in src/gateway/shift/webhook.cpp doubles the pause for each failure of any message. Each new message is now tried at once, so failures add up with the alarms, not with time.

**Fix:** None yet.

**Test:** `tests/open_bugs/record/new_alarms_lengthen_the_webhooks_back_off.py`.
