# ACCESS-9: Strangers elsewhere can lock every operator out of logging in

**State:** fixed

**Found by:** the audit.

**Showed:** Guesses from 40 addresses kept the hasher's queue full, and right passwords got 429.

**Cause:** One queue served all in order of arrival.

**Fix:** The hasher serves first the address with the fewest recent wrong guesses, each of which
counts for a minute. A caller with far fewer takes the place of the worst. Setting a password goes
before every login.

**Test:** `Accounts.StrangersWhoFillTheQueueKeepNobodyElseOut`.

**Cost:** A login that loses its place gets 503. Someone with over 600 addresses can give each a
clean record, and then competes on equal terms.

**Attacked:** Steady floods from 64, 200 and 500 addresses, against an operator who had mistyped up
to twice. She got in each time.
