# LISTED-24: Behind a proxy or the OPC UA bridge, anyone can lock operators out

**State:** open, not reached

**Found by:** a review of the project's own record ([docs/security.md](../../docs/security.md), [docs/opcua.md](../../docs/opcua.md)). It has been reproduced, as far as its test goes.

**Showed:** All callers there share one allowance of wrong passwords. A flood also occupies a gateway. That breaks C9 and C12.

**Cause:** src/gateway/http/rate_limiter.hpp counts by the peer's address.

**Fix:** None yet. To try: trust named proxies for the caller's address.

**Test:** `tests/open_bugs/cluster/wrong_passwords_behind_a_proxy_lock_an_operator_out.py`, for the proxy.

**Cost:** none
