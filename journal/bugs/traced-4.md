# TRACED-4: A gateway that knows it is behind honours a revoked token

**State:** open, not reached

**Found by:** an independent test of suspected losses.

**Showed:** A firewall dropped calls to one gateway's link port. It showed its peers `in_touch` and itself `catching_up`, yet a token whose revocation was `saved` a minute earlier started a turbine there. C3 excepts only a gateway that has lost the others.

**Cause:** `ReplicationStatus::update` in src/gateway/store/replication.cpp never leaves `current`. Entries are only pushed, so the gateway can fetch none.

**Fix:** None yet. To try: carry missing entries in replies, or take only stops and locks while the accounts' backlog is overdue.

**Test:** `tests/open_bugs/cluster/gateway_that_knows_it_is_behind_honours_a_revoked_token.py`.

**Cost:** none
