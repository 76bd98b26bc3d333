# NEW-64: A name that an engineer gives shares its lock with another of the same hash, at a gateway that knows only one of them

**State:** open, tried

**Found by:** review

**Showed:** With the gateways apart, engineers locked a turbine for `finn.gray22` through one and for `luke.watson98` through the
other. Neither had an account. The unlock for Luke removed both. It starts nothing by itself. This is what is left of [NEW-45](new-45.md).

**Cause:** A unit knows a holder by 32 bits of a hash. Two names collide by a chance of one in four billion, unless the
engineer chooses them to, who may remove any lock anyway.

**Fix:** None. An account is safe because its name is claimed at every gateway beforehand, or else gets an id. A given name
must lock at once, and must be the same at every gateway. To the second gateway this case looks like one in which both engineers gave the
same name, so it could only refuse every unlock by name of a lock that it has no entry for. The engineer would then remove that
lock as `unknown:…`, to the same effect. The unit and the turbine would have to keep 16 bytes for each holder, 72 more in each proposal.

**Test:** `tests/bugs/promises/repro/given_names_with_one_hash_share_a_lock.py`, as an expected failure.

**Cost:** none
