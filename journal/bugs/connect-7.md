# CONNECT-7: `tidal locks` says "No turbine is locked" after a lock was confirmed

**State:** open, not reached

**Found by:** an independent test of the clients and connectors.

**Showed:** At a gateway that missed reports, `locks` and `unknown` were both empty 0.11 to 0.18 s after the lock's answer. L1 allows it to be only one report behind.

**Cause:** src/gateway/locks/routes.cpp trusts a view for 40 cycles, though its own ledger already has the lock's text.

**Fix:** None yet. To try: list a turbine as unknown if a text is newer than its view.

**Test:** `tests/open_bugs/record/a_lagging_gateway_says_that_no_turbine_is_locked.py`.

**Cost:** none
