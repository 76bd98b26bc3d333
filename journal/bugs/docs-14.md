# DOCS-14: `tidal sim` hangs on a scenario with a tiny rate of garbage

**State:** open, not reached

**Showed:** A `garbage` event with `per_s = 1e-12` never ends. Bad input should exit with 2.

**Cause:** By reading, `1s / per_s` overflows in `src/lab/sim/network.cpp`. The rate has no least value.

**Fix:** None yet.

**Test:** `tests/bugs/docs/repro/sim_hangs_on_tiny_garbage_rate.sh`, as an expected failure.

**Cost:** none
