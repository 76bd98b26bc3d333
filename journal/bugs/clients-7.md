# CLIENTS-7: An engineer's token can take its owner's account, and so make tokens

**State:** fixed

**Found by:** an independent test of the command line, HTTP, Modbus and OPC UA.

**Showed:** It sets its owner's password, logs in, and makes a ten-year token that outlives its own revocation. By C4 a token cannot make tokens.

**Cause:** `change_account` and `add_account` in src/gateway/accounts/routes.cpp do not refuse a token.

**Fix:** A token gives nobody access. It gets 403 for making a token or an account, setting a password, and raising a role. It can still lower a role and remove an account.

**Test:** `AnEngineer.GivesNoAccessWithHerTokenButCanTakeItAway`.

**Cost:** A program that makes accounts must log in, or use the site token.
