# NEW-45: Two accounts whose names have the same hash share their locks, if both are made just as the gateways are cut apart

**State:** open, not reached

**Showed:** `finn.gray22` and `luke.watson98` were made at two gateways, within a second of a cut between
those. Finn locked a turbine, and Luke's unlock removed that lock while the cut lasted. It starts nothing by
itself. This is what is left of [ORDERS-22](orders-22.md).

**Cause:** An account adds its id to its holder's name only if its gateway knows of the collision, or has
noticed that another is out of touch. Two names collide by a chance of one in four billion, unless they are
chosen to.

**Fix:** None. Every account could add its id, which would change the holder that every lock shows.

**Test:** `tests/bugs/promises/repro/names_with_one_hash_share_a_lock_just_after_a_cut.py`, as an expected
failure.

**Cost:** none
