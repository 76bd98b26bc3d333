# MOVES-1: `tidal grow` starts new turbines in a farm where none is running

**State:** open, not reached

**Found by:** an independent test of drains, spares and growth.

**Showed:** After a power cut all four older turbines were latched as `unproven`, awaiting a safety check. Both new turbines generated. By G5 they are ordered to run "unless no older turbine is running".

**Cause:** src/client/first_order.cpp tests the `run` setpoint, and not the state.

**Fix:** None yet. To try: count a latched turbine as stopped.

**Test:** `tests/open_bugs/moves/grow_starts_turbines_in_a_stopped_farm.py`.

**Cost:** none
