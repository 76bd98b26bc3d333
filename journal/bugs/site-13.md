# SITE-13: The manual's way to give a gateway a new address is refused

**State:** open, not reached

**Showed:** The moved gateway hears no replica, so `tidal upgrade --check`, the playbook's first task, exits with 1.

**Cause:** `src/client/upgrade.cpp` takes the view of a gateway that hears nothing for the array's.

**Fix:** None yet.

**Test:** `tests/bugs/site/repro/gateway_at_new_address_cannot_be_put_in_service.py`, as an expected failure.

**Cost:** none
