# NEW-87: The console denies its own change after the browser has sent it twice

**State:** fixed

**Found by:** a tester of the clients and connectors

**Showed:** After one reset of a connection, the console said "Nothing was changed" of an export limit that it
had just set.

**Cause:** Chromium repeats a request whose reused connection fails, and the page sees only the second answer.

**Fix:** The console names each change in its query. The gateway keeps the answers to the last 256, and gives
a copy the first one's answer. That covers unlocks, tokens, accounts and first attempts too.

**Test:** `AResentCall.GetsTheFirstOnesAnswerAndIsNotServed`.

**Cost:** none. A gateway that restarts between the two copies does not know the second.

**Attacked:** Over HTTP, four simultaneous copies of a named call made one token, another caller did not get its answer, and the
copy of an unlock left a later lock in place. The bug's own script passed in Chromium; a gateway's restart between two copies was
not tried.
