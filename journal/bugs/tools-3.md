# TOOLS-3: A restore silently loses every token of an account that was made again

**State:** open, not reached

**Found by:** an independent test of the operator's tools.

**Showed:** On a rebuilt site an engineer made her account, and then restored. That exited with 0, but her saved token was in no list, and a stop with it got 401. That breaks G8 and G9.

**Cause:** The later account of a name hides the earlier (`account_named` in src/gateway/accounts/credentials.cpp), and a token needs a live owner.

**Fix:** None yet. To try: have the restore name the tokens that it cannot bring back, and fail.

**Test:** `tests/open_bugs/moves/restore_drops_the_tokens_of_an_account_that_was_made_again.py`.

**Cost:** none
