# CONNECT-11: With one gateway dead, each new alarm postpones the page

**State:** fixed

**Found by:** an independent test of the clients and connectors.

**Showed:** The gateway whose turn it was died, and stops came 15 s apart. The first was sent after 45 s, and under random faults after up to 59 s. A8 allows 30 s.

**Cause:** In src/gateway/shift/webhook.cpp the handover counted from the end of gathering, which each new alarm reopened.

**Fix:** Each gateway also has a limit from the first alarm: 20 s for the first in turn, and 27 s for the last.

**Test:** `TheWebhook.SendsTheFirstAlarmWithin30SecondsThoughMoreFollowAndItsGatewayIsDead`.

**Cost:** An endless flood makes a message every 20 s, not every 30.
