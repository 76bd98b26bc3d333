# NEW-103: A law that hangs at many turbines at once can stop the turbines that run a sound law

**State:** open, tried

**Found by:** the promise check, against P14.

**Showed:** Half of 128 turbines on five cores met their law's endless loop together. All the others stopped for 15 to 61 cycles, and
once six latched.

**Cause:** A hanging call was noticed only at the kernel's next tick, so each held its core for up to 4 ms. Those waits added up.

**Fix:** Every call of a law that Tidal does not ship is timed from its start. One that outlasts a fifth of its budget lets the other
replicas on its core go first.

**Remains:** Each hanging call still uses its budget of half a slot, at the same priority as the others. In the case above, beside other work,
28 and 48 of the 64 sound turbines still stopped, for 12 and 36 cycles at most. None latched. A third run was not set up. The call could be put
below the other replicas once it is late; that was not built.

**Test:** `ALawGuard.TimesASitesOwnLawFromItsFirstCall`, and `tests/bugs/promises/repro/hanging_law_stops_other_turbines.py`, as an
expected failure that depends on the machine.

**Cost:** Three system calls for each call of a site's own law, which was not measured. None for the shipped laws.
