# LISTED-24: Behind a proxy or the OPC UA bridge, anyone can lock operators out

**State:** open, not reached

**Found by:** a review of the project's own record ([docs/security.md](../../docs/security.md), [docs/opcua.md](../../docs/opcua.md)). It has been reproduced, as far as its test goes.

**Showed:** All callers there share one allowance of wrong passwords. A flood also occupies a gateway. That breaks C9 and C12.

**Cause:** src/gateway/http/rate_limiter.hpp counts by the peer's address.

**Fix:** None yet. No default can mend it: a gateway cannot tell a proxy's `X-Forwarded-For` from a guesser's, and tests/system/attacks.py demands that a forged one gains no guess. To try: a list of trusted proxies for each gateway in array.toml, which the case must then set. The bridge must send that header too.

**Test:** `tests/open_bugs/cluster/wrong_passwords_behind_a_proxy_lock_an_operator_out.py`, for the proxy.

**Cost:** none
