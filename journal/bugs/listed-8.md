# LISTED-8: A keyed order can apply twice

**State:** open, not reached

**Found by:** a review of the project's own record ([NEW-355](new-355.md), [KNOWN-5](known-5.md), [migration](../migration.md)). It has been reproduced.

**Showed:** Two bodies under one key, at gateways that were cut apart, were both `saved`. By the record, so is a retry after cycles went back or across the upgrade, and a bare stop may repeat. By O2 a keyed order applies once.

**Cause:** Each gateway decides a repeat anew (src/gateway/orders/idempotency.cpp), and claims are not bound to a generation.

**Fix:** None yet. To try: bind claims to the generation, and have the unit refuse a second body under one key.

**Test:** `tests/open_bugs/cluster/one_key_applies_two_bodies_at_gateways_cut_apart.py`, for the two bodies.

**Cost:** none
