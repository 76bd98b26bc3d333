# LATCH-4: A returning gateway switches a turbine off for a trip that was dealt with

**State:** open, not reached

**Found by:** an independent test of the witness's fixes.

**Showed:** Both gateways saw a trip that the plant's disk then lost. Gateway 0 switched the turbine off, and an operator ordered it to run. Gateway 1 came back and switched it off again, with an audit entry.

**Cause:** The fix of [UNIT-1](unit-1.md) caused it; 3bddfc9d loses the trip instead. The stop that stands in for the latch needs no restart, so the unit counts none, and the other gateway cannot tell that anybody has looked.

**Fix:** None yet. A saved stop since the trip is no proof: an operator may have switched the latched turbine off and on before the disk was lost. So the turbine is stopped, once for each gateway that saw the trip. A real latch in the stop's place would end this, and needs the new format that UNIT-1 needs.

**Test:** `tests/open_bugs/cluster/a_returning_gateway_stops_a_turbine_for_a_settled_trip.py`.

**Cost:** None yet.
