# DOCS-6: `tidal parameters` fails while turbines run different laws

**State:** open, not reached

**Showed:** After `tidal law rollout storm_control --turbine 7`, it prints a JSON exception and exits with 1.

**Cause:** `src/apps/cli/orders.cpp` wants every parameter at every turbine.

**Fix:** None yet.

**Test:** `tests/bugs/docs/repro/parameters_fails_while_two_laws_run.py`, as an expected failure.

**Cost:** none
