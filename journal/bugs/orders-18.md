# ORDERS-18: The surviving gateway stays 503 for good after a short pause

**State:** fixed

**Found by:** the audit.

**Showed:** After a peer died with an entry unsent, a pause of 0.7 s left the other gateway refusing
every session.

**Cause:** It went on waiting for what the peer's last reply had advertised.

**Fix:** A round that fails ends that wait.

**Test:** `TwoGateways.GoOnAfterAPauseThoughTheOtherDiedWithAnEntryUnsent`.

**Cost:** None.

**Attacked:** Three gateways: one hung with an entry unsent, and both others paused. They served
again.
