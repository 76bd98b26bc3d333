# LISTED-21: A gateway that has lost its peers honours revoked accounts and tokens without a time limit

**State:** open, not reached

**Found by:** a review of the project's own record ([docs/security.md](../../docs/security.md)). It has been reproduced.

**Showed:** A token started a turbine there 60 s after its revocation was `saved`. By the record, a gateway that starts with a wrong clock honours expired ones. That breaks C3.

**Cause:** src/gateway/accounts trusts its own copy for as long as it runs.

**Fix:** None yet. To try: take only stops and locks once a lease has run out.

**Test:** `tests/open_bugs/cluster/cut_off_gateway_honours_a_revoked_token.py`.

**Cost:** none
