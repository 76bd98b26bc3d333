# CLIENTS-7: An engineer's token can take its owner's account, and so make tokens

**State:** open, not reached

**Found by:** an independent test of the command line, HTTP, Modbus and OPC UA.

**Showed:** It sets its owner's password, logs in, and makes a ten-year token that outlives its own revocation. By C4 a token cannot make tokens.

**Cause:** `change_account` and `add_account` in src/gateway/accounts/routes.cpp do not refuse a token.

**Fix:** None yet. To try: demand a session or the site token to set passwords, add accounts or raise roles.

**Test:** `tests/open_bugs/clients/an_engineers_token_takes_its_owners_account_and_makes_tokens.py`.

**Cost:** none
