# DURABLE-4: A session or token that is `saved` at a gateway whose clock is behind is refused at the sound one

**State:** open, not reached

**Found by:** an independent test of power cuts on ext4, failing disks and wrong clocks.

**Showed:** Stops with them got 401 at the gateway whose clock was right. By C2 a session lasts 12 hours at every gateway.

**Cause:** src/gateway/accounts/credentials.cpp takes the difference of two clocks for an entry's age, even if it was just written.

**Fix:** None yet. To try: send an entry's steady age with it, and raise an alarm when gateways' clocks differ.

**Test:** `tests/open_bugs/stored/saved_login_is_refused_after_a_clock_was_behind.py`.

**Cost:** none
