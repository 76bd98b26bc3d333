# ACCESS-4: A gateway that wakes after 10 s honours removed accounts

**State:** fixed

**Found by:** the audit.

**Showed:** After a pause of 11 s or more, a removed account's orders were saved, though the other
gateway was reachable.

**Cause:** The peer had closed the idle connection. The first push after waking failed on it at
once, and that counted as having asked a lost peer.

**Fix:** A connection that has been idle for 5 s is dropped. If an old connection fails, the message
is sent again on a new one, within the same timeout. That covers a peer that restarted during the
pause too.

**Test:** `TheTransportBetweenGateways.TriesANewConnectionWhenAnOldOneHasBeenClosed`.

**Cost:** None. A gateway whose new connection fails too still goes on, like one that loses the
others while running.

**Attacked:** The peer was restarted during the pause, and the gateway was paused again within
milliseconds of waking. It took no order from the removed account.
