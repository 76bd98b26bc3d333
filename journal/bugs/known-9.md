# KNOWN-9: One host's failure during a planned move puts a turbine out until an engineer comes

**State:** open, not reached

**Showed:** Four healthy hosts, and a hand-back. Of 25 deaths 10 ms apart, 6 latch a stop. A restart helps in none of them, though
three hosts are alive.

**Cause:** `src/core/unit/state_machine.cpp` evicts the old replica before the new one has the state.

**Fix:** None yet.

**Test:** `tests/bugs/known/repro/one_failure_during_hand_back_stops_turbine.py`, as an expected failure.

**Cost:** none
