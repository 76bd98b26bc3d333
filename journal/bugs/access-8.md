# ACCESS-8: A viewer's abandoned login later kills the OPC UA bridge

**State:** fixed

**Found by:** the audit.

**Showed:** A session was closed while its login was being checked. When the account got a new
password, the bridge exited.

**Cause:** The late login made the closed session active again, and closing it a second time threw.

**Fix:** The bridge asks the stack's engine whether a session exists. A login whose session has gone
is refused, and logged out at the next check. One check that throws does not end the others.

**Test:** "drops a login whose session was closed meanwhile" in `bridge.test.js`.

**Cost:** none

**Attacked:** 24 logins cut short at six moments, by a close, by a second activation and a close, or
by dropping the socket. Then the account got a new password and was removed. The bridge lived.
