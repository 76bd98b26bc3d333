# FIELD-9: A gateway whose key is of another kind than its certificate starts, and serves nobody

**State:** open, not reached

**Found by:** an independent test of surroundings that sites meet in the field.

**Showed:** With an RSA key beside an elliptic-curve certificate every handshake fails. The log says nothing, and `tidal doctor` exits with 0. That breaks G1 and T6.

**Cause:** OpenSSL compares a key only with a certificate of its own kind (src/gateway/http/server.cpp). The doctor reads only the dates.

**Fix:** None yet. To try: call `SSL_CTX_check_private_key` in both.

**Test:** `tests/open_bugs/field/key_of_another_kind_goes_unnoticed.py`.

**Cost:** none
