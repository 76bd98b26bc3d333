# DURABLE-1: A clock that was once ahead brings expired sessions and tokens back at every restart

**State:** open, not reached

**Found by:** an independent test of power cuts on ext4, failing disks and wrong clocks.

**Showed:** A gateway was a year ahead for one second, during a login. Thirty days later both gateways restarted with right clocks, and took orders from that session and from a one-day token. docs/security.md gives a session 12 hours.

**Cause:** src/gateway/accounts/credentials.cpp clamps a future date to age zero, so each start grants a new lifetime.

**Fix:** None yet. To try: whoever sees a credential that is dated in its future appends an earlier expiry.

**Test:** `tests/open_bugs/stored/expired_session_returns_after_a_clock_was_ahead.py`.

**Cost:** none
