# PROMPT-9: Behind a proxy, five right logins at once get two 429s

**State:** fixed

**Found by:** an independent test of recent fixes to the gateways and clients, as a lead.

**Showed:** A client that opened five sessions together was refused two.

**Cause:** The fix of [LISTED-24](listed-24.md). Guesses are counted before they are checked, and a forwarded client has only three.

**Fix:** A login with the same name, password and client as one that is being checked is no further guess at that name. A forwarded client's guesses at any name are counted once they have failed.

**Test:** `AccountsBehindAProxy.AClientMayOpenSeveralSessionsAtOnce`.

**Cost:** A guesser can take all 30 of a proxy's tries in one burst, which keeps new clients out for a second.
