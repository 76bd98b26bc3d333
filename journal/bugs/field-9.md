# FIELD-9: A gateway whose key is of another kind than its certificate starts, and serves nobody

**State:** fixed

**Found by:** an independent test of surroundings that sites meet in the field.

**Showed:** With an RSA key beside an elliptic-curve certificate every handshake fails. The log says nothing, and `tidal doctor` exits with 0. That breaks G1 and T6.

**Cause:** OpenSSL compares a key only with a certificate of its own kind (src/gateway/http/server.cpp). The doctor reads only the dates.

**Fix:** The gateway and the doctor both check that the key fits the certificate, and name the file if it does not.

**Test:** `Tls.AKeyOfAnotherKindThanItsCertificateIsRefusedByName`.

**Cost:** none
