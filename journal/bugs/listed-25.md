# LISTED-25: Some access cannot be taken back

**State:** open, tried

**Found by:** a review of the project's own record ([docs/security.md](../../docs/security.md)). It has been reproduced, as far as its test goes.

**Showed:** A captured spare gets any silent replica, unaudited. A replaced host is trusted until a rotation. No certificate can be revoked. Tokens outlive a reset of their owner's password. That breaks C11 and C5.

**Cause:** Keys and certificates have no revocation (src/core/wire/keys.cpp, src/site/secrets.cpp), and a reset ends only sessions.

**Fix:** In part. A new password [ends the account's tokens](../passwords-and-tokens.md).

What remains are the spare, the replaced host and the certificates. Each needs a new capability, and none breaks a promise: C5 covers calls, and a takeover is none, and C11 assumes that no host lies. Rotating the keys, or replacing the authority, takes that access back at a cost in availability. To try: entries for takeovers, and a rotation when a host is replaced.

**Test:** None yet. What remains are capabilities that do not exist, so there is no call to make. `ShuttingOut.EndsEveryEarlierSecretThroughCutsAndRestores` guards the tokens.

**Cost:** A program needs an account of its own, or it stops when its owner changes her password.
