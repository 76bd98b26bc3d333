# NEW-161: An unlock over HTTP without `known_stops` that is held up in the network removes its holder's later lock

**State:** open, not reached

**Found by:** review

**Showed:** Such a request was held up for a second. Its holder unlocked at the other gateway and locked again, and the request then
removed that lock. The turbine stayed stopped. The command line, the console and the OPC UA bridge send `known_stops`
([NEW-139](new-139.md)), so this takes a program of the site's own.

**Cause:** Nothing in the request shows when it was sent, so the gateway dates it by its arrival.

**Fix:** None. A late request and a new one are the same bytes, so the only full fix is to refuse every unlock without `known_stops`. That
breaks each program that sends one, and the previous release's command line. To date it by its connection would refuse good unlocks
from a client with a pool of connections, and would not help behind a proxy.

**Test:** `tests/bugs/promises/repro/delayed_bare_unlock_removes_a_later_lock.py`, as an expected failure.

**Cost:** None.
