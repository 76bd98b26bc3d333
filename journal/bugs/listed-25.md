# LISTED-25: Some access cannot be taken back

**State:** open, not reached

**Found by:** a review of the project's own record ([docs/security.md](../../docs/security.md)). It has been reproduced, as far as its test goes.

**Showed:** A captured spare gets any silent replica, unaudited. A replaced host is trusted until a rotation. No certificate can be revoked. Tokens outlive a reset of their owner's password. That breaks C11 and C5.

**Cause:** Keys and certificates have no revocation (src/core/wire/keys.cpp, src/site/secrets.cpp), and a reset ends only sessions.

**Fix:** None yet. Each part needs a new capability, and none seems to break a promise. C4 has a new password end only sessions, and docs/security.md tells an engineer to revoke the tokens, which works. To end them at each reset would cut off the programs of whoever has forgotten a password. C5 covers calls, and a takeover is none. C11 assumes that no host lies. To try: a reset that is asked to end the tokens too, entries for takeovers, and a rotation when a host is replaced.

**Test:** `tests/open_bugs/cluster/a_token_outlives_the_reset_of_its_owners_password.py`, for the tokens.

**Cost:** none
