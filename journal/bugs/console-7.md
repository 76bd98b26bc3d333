# CONSOLE-7: The trail puts an operator's orders under "a stranger"

**State:** fixed

**Found by:** an independent test of the console, in a browser.

**Showed:** The gateway in use was paused for 8 s during a Stop. Beside the saved stop the trail had "a stranger, Setpoints, Refused", which reads like an intrusion. By C5 the trail names who gave an order.

**Cause:** A gateway that has just resumed refuses the request before it knows the caller, and src/gateway/http/router.cpp then writes "a stranger".

**Fix:** A gateway that is catching up gives a known credential its name, though no role.

**Test:** `Accounts.ARefusalWhileCatchingUpIsRecordedUnderItsCallersName`.

**Cost:** none
