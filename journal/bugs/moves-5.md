# MOVES-5: An interrupted `tidal retire --turbine` can never be finished by repeating it

**State:** fixed

**Found by:** an independent test of drains, spares and growth.

**Showed:** A machine with a gateway missed one reload. Every repeat, and every other stage, then failed with "the stop is not saved". By G5 a repeat goes on.

**Cause:** src/client/stage_rollout.cpp locks the turbine again before it reloads anything, though its unit no longer exists.

**Fix:** The stage notes each turbine that it has locked and seen at rest. A repeat locks it again only if its unit still decides, or was last seen with an order to run.

**Test:** The trial `a_retirement_keeps_an_edit_and_goes_on_once_the_unit_has_ended`.

**Cost:** none
