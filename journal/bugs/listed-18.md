# LISTED-18: Four small wrong answers about spares, the webhook, unlocks and drains

**State:** open, not reached

**Found by:** a review of the project's own record ([NEW-333](new-333.md), [NEW-164](new-164.md), [NEW-290](new-290.md), [SITE-8](site-8.md)). It has been reproduced, as far as its test goes.

**Showed:** A spare shows `up` with a dead disk, or without the law (S4). A late change of the webhook undoes a newer one (A8). With the gateways apart, an unlock removed a renewed lock (L3). Two owners of drains can pass for one (G4).

**Cause:** A spare reports only that it runs. A webhook's change and an unlock do not name what they replace. An owner is hashed to 16 bits.

**Fix:** None yet. To try: have spares report their fitness, make both changes conditional, and widen the owner.

**Test:** `tests/open_bugs/cluster/a_spare_with_a_dead_disk_shows_up.py`, for the spare.

**Cost:** none
