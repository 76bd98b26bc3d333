# CONNECT-7: `tidal locks` says "No turbine is locked" after a lock was confirmed

**State:** fixed

**Found by:** an independent test of the clients and connectors.

**Showed:** At a gateway that missed reports, `locks` and `unknown` were both empty 0.11 to 0.18 s after the lock's answer. L1 allows it to be only one report behind.

**Cause:** src/gateway/locks/routes.cpp trusted a view for 40 cycles.

**Fix:** The list of locks [waits for a later report](../answers-from-later-reports.md). The status does not wait, and says `locks_unknown` once it is more than one report behind.

**Test:** `ALaggingGateway.ListsAConfirmedLockOrSaysThatItDoesNotKnow`.

**Cost:** The call takes up to 0.1 s longer, and up to 0.45 s just as a unit falls silent. Over a path of about 0.2 s the status always says `locks_unknown`.
