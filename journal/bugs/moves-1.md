# MOVES-1: `tidal grow` starts new turbines in a farm where none is running

**State:** fixed

**Found by:** an independent test of drains, spares and growth.

**Showed:** After a power cut all four older turbines were latched as `unproven`, awaiting a safety check. Both new turbines generated. By G5 they are ordered to run "unless no older turbine is running".

**Cause:** src/client/first_order.cpp tests the `run` setpoint, and not the state.

**Fix:** An older turbine counts as running only if it is ordered to, and is commanded. One with a latched stop counts as stopped, and any other as unknown.

**Test:** `AFirstOrder.IsNotToRunBesideTurbinesThatAreOnlyOrderedTo`.

**Cost:** none
