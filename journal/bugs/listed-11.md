# LISTED-11: After two histories, a confirmation may keep the earlier parameter or law

**State:** open, not reached

**Found by:** a review of the project's own record ([witness](../witness.md)). It has been reproduced, as far as its test goes.

**Showed:** The turbine is switched off, but its next start uses the earlier one. That breaks P17.

**Cause:** src/gateway/link/witness.cpp cannot tell which history is later, and keeps the present one.

**Fix:** None yet. To try: fail the confirmation and show both, until the engineer chooses.

**Test:** `tests/open_bugs/cluster/a_confirmation_keeps_the_earlier_parameter.py`.

**Cost:** none
