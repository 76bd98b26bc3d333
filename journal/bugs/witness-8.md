# WITNESS-8: Removing a dead gateway from the config holds every turbine as having lost orders

**State:** open, not reached

**Found by:** an independent test of orders, holds and the export limit.

**Showed:** Gateway 0 died, the site restarted without it, and it was removed. With every disk kept, the other gateway showed all turbines as `behind`, and held them. By P16 no gateway objects unless a disk has gone back.

**Cause:** The seal's debts are kept by gateway number (src/core/unit/seal.cpp). The survivor becomes number 0, and inherits the dead one's old mark.

**Fix:** None yet. To try: never object to a state that descends from both `taken_in` and `added_in` of the witness's entry.

**Test:** `tests/open_bugs/cluster/removing_a_dead_gateway_holds_the_farm.py`.

**Cost:** none
