# CONSOLE-7: The trail puts an operator's orders under "a stranger"

**State:** open, not reached

**Found by:** an independent test of the console, in a browser.

**Showed:** The gateway in use was paused for 8 s during a Stop. Beside the saved stop the trail had "a stranger, Setpoints, Refused", which reads like an intrusion. By C5 the trail names who gave an order.

**Cause:** A gateway that has just resumed refuses the request before it knows the caller, and src/gateway/http/router.cpp then writes "a stranger".

**Fix:** None yet. To try: name the caller of a request that a gateway refuses while it catches up.

**Test:** `console/test/open-bugs/order-of-a-stranger.ts`.

**Cost:** none
