# TOOLS-3: A restore silently loses every token of an account that was made again

**State:** fixed

**Found by:** an independent test of the operator's tools.

**Showed:** On a rebuilt site an engineer made her account, and then restored. That exited with 0, but her saved token was in no list, and a stop with it got 401. That breaks G8 and G9.

**Cause:** The later account of a name hides the earlier (`account_named` in src/gateway/accounts/credentials.cpp), and a token needs a live owner.

**Fix:** The restore repeats each such token as one of the account that now has the name. Its role is capped by that of its old account, and none is handed over if that account was removed.

**Test:** The trial `a_restore_gives_an_account_that_was_made_again_its_tokens`.

**Cost:** none
