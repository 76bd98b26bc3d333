# CONNECT-11: With one gateway dead, each new alarm postpones the page

**State:** open, not reached

**Found by:** an independent test of the clients and connectors.

**Showed:** The gateway whose turn it was died, and stops came 15 s apart. The first was sent after 45 s, and under random faults after up to 59 s. A8 allows 30 s.

**Cause:** In src/gateway/shift/webhook.cpp the handover counts from the end of gathering, which each new alarm reopens.

**Fix:** None yet. To try: count the handover from the first alarm.

**Test:** `tests/open_bugs/record/a_dead_gateway_delays_the_webhook_beyond_30_s.py`.

**Cost:** none
